# A restore or import that creates its collection undoes acknowledged writes

**Found by** independent model-run tests of the operator's tools and of the clients.

**Symptom.** Upserts and deletes acknowledged before the command's job exists are undone, and the command exits with 0. Five restores overwrote 35 to
40 upserts; with a paused first endpoint, one restore undid 3,000 to 4,200 writes.

**Cause.** Writes outrank an import only from the creation of its job. `sivf restore`, `sivf import` and `sivf-import` create the job some calls after
the collection, and the importers accept a collection that appeared while they checked their rows.

**State.** Open. A fix for `sivf restore` and `sivf import`, which ranks the job from the collection's creation, was written and compiled, but not
tested or merged in time. No fix was attempted yet for Python's `sivf-import`.

**Tests.** `tests/known_bugs/operations/restore_undoes_writes_after_creating_collection.py`,
`tests/known_bugs/clients/import_into_new_collection_undoes_writes.py`, expected to fail.
