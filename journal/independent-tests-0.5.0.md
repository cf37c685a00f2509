# Independent tests of the fixes for 0.5.0

All were model-run, by testers who had not written the code, on real processes of one loaded machine. Each find has its own `bug-` entry or a known issue.

## Release 0.4.0

| Part | Checked | New bugs |
|---|---|---|
| Recorded histories | 307,450 requests in 191 fault episodes, with 20 forced recoveries; no lost write or wrong answer | 4, by reading the code. One stored wrong attributes after a forced recovery. |
| Clients and connectors | 13,000 operations against a model with zones and TLS; 297,000 rows under faults | 10. Two made a delete by filter remove other rows. |
| The operator's tools | 22 forced recoveries and 168 backups beside writes and corruption | 8 |

## The fixes

| Fixes | Checked | Finds |
|---|---|---|
| Restores and imports | 20 model switches and 40 repeated restores against a model | 7, of which 3 were regressions. One of those lost rows in a restore of a newer backup. |
| Updates, filters and `sivf ready` | 40,000 reads against a model, with two upgrades | 4 of availability, of which 1 was a regression |
| Search options, aliases and streams | 213 alias switches, 11,600 exact results and 1,900 scans | 2 regressions, both refusals |
| Logs, recoveries and jobs | 100,250 recorded requests in 99 fault episodes; no violation on rows | 3, of which 1 was a regression |

The last run's checker also reported 1,683 violations on aliases. Those that were sampled are the 404s of an alias whose collection was recreated, which is now intended; one was a 400.
Two finds of that run are open: the clone's fence that stops a log, and the rows of a stale replica. **The fixes for these finds have had no independent test,** nor have those of etcd's supervisor.

## Changed tests

The same testers compared the changed tests with the former ones. Three had become weaker and were restored: the upgrade tests that no longer ran against 0.3.0, the message of a lost import part, and the load with one of three nodes down.
The fixture of 0.4.0 has no deliberately raised effort level. The model switch with dual writes through the alias is corrected only in the manual, and has no test.

A further review, by reading, covered the later changes. `BackupFilesTest` and the slices of an unfolded write by filter had lost checks, which are restored.
Two gaps remain: `EditSimulationTest` no longer runs an import without `rows_precede_job`, and no test shows that an overlay itself stops at the deadline.

One shard of `KeepsPromisesUnderRandomFaults` kept every promise, but failed its coverage check: all 24 of its cut links ended at the controller. The other shards had 4 to 11 other ones, and about one build in 67 has a shard with none.
The first replacement ran further seeds for any missing state. The review rejected it, since that would hide a change that makes a state rare. Now only this fault, which the harness alone draws, gets further seeds. The other seeds and checks are unchanged.

## Leads that nobody has reproduced

- Dual writers order the writes per row, which does not order a write by filter against another instance's updates.
- Two identical concurrent `sivf-import` commands may cancel their shared job. `import_dataset` states `rows_precede_job` even if its callable reads the rows later.
- A retry after 2^18 later writes may get `UNKNOWN`. An alias switch got 400 while etcd was emptied, and it is unknown whether an earlier copy was applied.
- A partial search with deferred attributes is refused if a holder fails between its round and the lookup.
- `sivf ready` does not check the links between etcd's members, and a worker that accepts no calls may approve a restart itself.
- With one follower's syncs at 7 s, a restart of the leader stopped writes for 20 s.
- Writes by filter run on the disk's threads, which may delay the log's syncs.
- Removing the `log` role moves no replica. The backup of an untrained collection restores with one list.
