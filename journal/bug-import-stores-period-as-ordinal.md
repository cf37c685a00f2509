# `sivf-import` stored the pandas period 2024-01 as 648

**Found by** an independent model-run test of the clients.

**Symptom.** A Parquet column from `dt.to_period("M")` became an `integer` attribute.

**Cause.** Arrow reports the storage type of an extension type that no imported module has registered.

**Fix.** A numeric column with such a type is refused, like a timestamp.

**Cost.** Such a column must be converted, or omitted with `--attributes`.

**Test.** `test_ordinals_of_an_unregistered_extension_type_are_refused`.
