# `sivf-import` reads codes as numbers, depending on the shard

**Found by** an independent model-run test of the clients.

**Symptom.** `1.1` and `1.10` were refused in one file, but merged if they were in two. After an import of the postal code `10115` has
created an `integer` attribute, a later import reads `01067` as 1067.

**Cause.** Equal numbers were sought per file. A collection's type counts as the user's choice, although the importer may have inferred it.

**Fix.** Equal numbers are sought in all CSV files of an import. For a new collection, each CSV file is read once more per float column
that has a value such as `1.10`.

**State.** The later import is open. Refusing every code for a numeric attribute was tried and undone: it also refused `month=01` and
`+5` for a type that the user had declared. A collection would have to record which types were inferred.

**Tests.** `test_texts_of_different_shards_that_become_one_number_are_refused` in `tests/python_client/test_import_values.py`.
[Exact values](exact-values.md) later fixed the later import; see `tests/python_client/test_import_types.py`.
