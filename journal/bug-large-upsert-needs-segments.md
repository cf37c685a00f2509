# A Python `upsert` of several requests fails while a segment has no live holder

**Found by** an independent model-run test of the clients.

**Symptom.** 10,000 rows succeed. 10,001 fail after 40 s with `outcome_unknown=True`, although no write was sent.

**Cause.** The client calls `describe` for the metric and the schema, and that call's exact row count needs the segments. No call returns the settings
alone.

**Fix.** `GET /id`, which needs only the log, also returns `metric` and `attributes`. The client uses `describe` only with an older release, and an
error of this step has `outcome_unknown=False`.

**Cost.** Two fields in one response.

**Test.** `test_large_upsert_reads_only_settings_that_need_no_segment`.
