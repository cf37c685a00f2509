# The salvage runbook erased the only copy of discarded rows

**Finder.** A model-run test of the operator's tools.

**Symptom.** Both holders of a segment were given up, and one disk reappeared. `sivf quarantine list` printed "No quarantine entries", and the runbook's next step erased the directory.

**Cause.** Only a running node that learns of the recovery sets its files aside.

**Fix.** `list` also names each collection that has files in the directory, and `export` accepts that name. `delete` does not. The command cannot know whether the node was given up, so it names them for a healthy node too.

**What remains.** A worker has no log, so its export needs `--allow-partial`, and ignores its bitmaps: a bitmap does not name its segment.

**Test.** `test_directory_that_no_node_has_reviewed_is_listed_and_exported`.
