# `sivf quarantine export` omitted segments without notice

**Symptom.** A collection gets `replication_factor` 3 after its first imports, and a node then misses its drop. The export has 200 of 2,499 rows,
exits with 0, and lists nothing as missing.

**Cause.** A log without a checkpoint was replayed from the settings that the node had last seen, not from those at the creation. The replay then
rejected each earlier commit of a segment with two holders. The placeholder job of a collection that a restore has created was absent too.

**Fix.** The history record and the quarantine's record hold the whole catalog entry. Nodes and the export derive their first state from it with one function.

**Test.** `test_export_keeps_the_segments_that_predate_a_higher_replication_factor`.
