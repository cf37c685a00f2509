# Ten contradictions between the documents

An independent model-run review listed them. Each was compared with the code.

| Subject | The code | Change |
|---|---|---|
| Record files of a lost node | Moves them (`RecordFileMovesAwayFromALostNode`) | docs/maintenance.md was outdated. |
| An import part on a lost node | Fails once the node counts as lost, which is after the repair delay | The changelog's "at once" is spelled out. |
| 4xx on a retry | A session's 400 is certain, since [the fix of lagging nodes](bug-lagging-node-answers-400.md). A 404 or 429 never reaches the session. | docs/api.md separates the two. |
| Recall in deleted regions | Missed the target | [Fixed in the code](bug-emptied-lists-mislead-probe-rule.md); the limit is gone. |
| Equal hits during an upgrade | A node of an older release applies its own probe rule | None. Equal hits would need the older rule, which misses `target_recall`. The changelog states it. |
| Exact searches after a restore | An untrained collection got a model, which [is fixed](bug-restore-trains-untrained-collection.md). `exact` has always covered the probed lists only. | docs/backup.md says "of all lists". |
| `session_id` of gRPC's `DeleteCollection` | Lacked it | [Fixed in the code](bug-retry-acts-on-recreated-collection.md). |
| Slow disks on all nodes | Stays ready until a sync takes a minute | docs/guarantees.md names the threshold between slow and hung. |
| Mixed fingerprints | The coordinator ranks for the probe rule, and the workers rank again to find the lists | docs/architecture.md describes both. |
| A short absence | Copies a segment only if an import or an urgent fold must store its new bitmap on `replication_factor` holders | docs/guarantees.md links to that rule. The [needless shuffle](bug-short-absence-rewrites-collection.md) is a bug of its own. |
