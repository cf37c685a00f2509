# The salvage replayed an outdated log, and hid an unfinished restore

**Finder.** An independent model-run test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `sivf quarantine export collection-ID` with two given-up replicas revived 100 deleted rows and lacked 500, with exit status 0. | Every directory has an entry of that name, and the first one supplied the log. | It loads each log, and takes the most recent. A damaged log of the same history makes the export partial, since it may have been the most recent. |
| The export of a `restoring` collection had 10 of 1,009 rows, and named nothing as missing. | It did not test that state. | It needs `--allow-partial`. |

The directories may include nodes that took part in the recovery, whose logs are the most recent of all. So only the logs of the earliest history are compared.

**Cost.** The command reads the log of every directory.

**Tests.** `test_export_uses_the_most_recent_log_of_its_directories` and `test_export_of_an_unfinished_restore_is_partial`.
