# An alias was reported as healthy while its searches failed

**Found by** a model-run trial of the product.

**Symptom.** `/v1/cluster`, the dashboard and `sivf status` gave an alias 0 segments and no unavailable one. `/metrics` gave it 0 rows.

**Cause.** They described the alias's own log, which has no rows.

**Fix.** The entry has the segments, the tail, the recall and the readiness of the alias's collection, beside its own log. The gauges omit aliases, so that sums stay right.

**Test.** `test_alias_has_the_health_of_its_collection_and_no_gauges`.
