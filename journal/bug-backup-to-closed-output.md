# `sivf backup -` succeeded with a closed standard output

**Finder.** An independent model-run test of the operator's tools.

**Symptom.** `sivf backup - >&-` printed "Backed up 3000 rows", and wrote them nowhere.

**Cause.** `main` opens `/dev/null` for a closed stream, which suits messages, but not a backup.

**Fix.** The command refuses a stream if that descriptor was closed at the start.

**Cost.** None.

**Test.** `test_backup_fails_if_its_output_is_closed`.
