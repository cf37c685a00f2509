# The documented model switch lost rows and stored old vectors

**Found by** model-run tests of the writes by filter, of the connectors, and of a trial deployment. Every command exited with 0.

| Symptom | Cause | Fix |
|---|---|---|
| 100 of 950 rows were absent, or had an attribute that no write gave them. | Writes by filter were replayed on rows that were exported after later updates. | The server refuses such rows, in every import. See [the design](model-switch.md). |
| Deleted rows returned, and prices reverted. | The job was opened before all instances wrote to both collections, so stale writes won over the export. | The manual deploys first, then empties the new collection, and then opens the job. |
| The new collection got the old model's vectors. | The dual write for the old model went through the alias, which follows a switch. | The manual requires the collections' own names, and says when dual writes end. |

The last two are fixed in the manual alone. The server cannot see them: it gets the same requests as from a correct application whose writes came later, or which has changed its model.
The manual's advice to queue all writes also replayed filters on later rows, and now excludes them.
Its first wording could be read as sending them past the queue, with which a model-run test lost 100 rows.

**Tests.** `tests/python_client/test_model_switch.py` and `ImportReplayTest`. The reproductions `gradual_dual_writes_lose_changes.py` and `dual_write_through_alias_stores_old_vectors.py` follow the former manual, and so still fail.
`test_switch_is_refused_or_keeps_every_write` replaces them with the present steps. Their variants `--reordered` and `--control`, which have those steps, pass.

`EditSimulationTest` uploads fixed rows after conflicting edits, so its job now states `rows_precede_job`. Its checks are unchanged. `ImporterTest` expects that condition too.
