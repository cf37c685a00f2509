# Search admission ignores `include_attributes`

**Found by** an independent model-run test of the API.

**Symptom.** With a memory budget of 1,024 MiB, nine batches of 1,024 queries over rows with 4,000 bytes of attributes took a node to 3,055 to 3,453
MiB.

**Cause.** The cost estimate charges 128 bytes per hit, with or without attributes. Each hit copies its record, and the response budget is checked
only afterwards.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/api/search_memory_ignores_included_attributes.py`, expected to fail.
