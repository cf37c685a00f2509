# `--time-zone` shifted Spark's timestamps

**Found by** two model-run tests, of the connectors and of the assumptions about libraries.

**Symptom.** With `--time-zone Europe/Berlin`, a Spark `timestamp` of 10:00Z was stored as 08:00Z. Without the option, the importer asked for a zone.

**Cause.** Spark stores instants as INT96 in UTC. That type has no flag for UTC, so Arrow reads it without a zone, and the importer took it for a local time.

**Fix.** A column that Spark's schema metadata declares as `timestamp` is read as UTC. The first fix changed its Arrow type, which added an offset to its text as a `keyword`. The physical type does not decide, because Arrow keeps that metadata when it rewrites the column as INT64 without a zone.
Hive also writes UTC, but Impala writes local times, so a zone other than UTC applies to other INT96 columns only with `--type COLUMN=timestamp`. No file of Spark, Hive or Impala itself was tested.

**Test.** `test_time_zone_applies_only_to_the_local_times_of_spark` and `test_other_int96_timestamps_are_shifted_only_on_confirmation` in `tests/python_client/test_ambiguous_columns.py`.
