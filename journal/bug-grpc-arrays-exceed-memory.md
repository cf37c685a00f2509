# One gRPC call with arrays takes gigabytes

**Found by** a model-run test of unusual input.

**Symptom.** A `SearchBatch` with 40,000 hits of 1,000 array elements took 2,566 MiB, and an invalid `Upsert` of 64 MiB took 1,962 MiB before its refusal. A valid upsert of 10,000 rows with 44 arrays was refused for its submessages.

**Cause.** Requests and responses were whole messages, in which an element of 2 to 4 bytes is a string of about 60.

**Fix.** Rows and the attributes of hits are messages only one at a time, and are otherwise bytes in their parent's unknown fields. The limits on submessages, and a new one on list elements, apply to each row and to the rest of a request.

**Rejected.** A limit per row alone refuses the invalid upsert early, but a valid one has 20M elements too.

**Test.** `BoundedParsingTest.ParsesRowsOneByOneAndLimitsTheValuesOfEach`, and `test_grpc_arrays_stay_within_the_budget` in `tests/test_update_memory.py`.
