# `sivf recall` and calibrations time out on large collections

**Found by** the [run on 400 workers](time-on-400-workers.md), and a model-run review of the design.

**Symptom.** At 300M rows, `sivf recall` failed after 69 s with "249 segments did not answer before the deadline". A calibration batch took about 11 s there, so it would need 110 s at 3 billion rows.
No calibration would then finish, and a first model scans all lists until one does.

**Cause.** Each measurement had the 60 s of one search, although its reference reads all rows.

**Fix.** Only a step of a measurement has that timeout, and a step has about 5 s of estimated work per worker. All steps read one leased snapshot.

- Brute force divides the segments into slices, and merges their hits. All queries share a slice, so the rows are still read from disk once.
- Other searches divide their queries, by the work of scanning all codes.
- The command waits for as long as its node answers a probe every 30 s.

| Option | Why not |
|---|---|
| A timeout that grows with the rows | A hung worker would go unnoticed for as long, and one request would hold its query thread's queue for minutes. |
| Dividing only the queries of brute force | Each step would read all rows from disk again: 13 GB per worker at 3 billion rows. |
| A reference of fewer lists | `sivf recall` is the check that does not depend on the index. |

**Cost.** A measurement keeps its snapshot's files for its whole duration, and continues if its client leaves. That node refuses another `/recall` meanwhile.
If the workers lose the snapshot, as after a restart of both holders, it starts again, at least twice.

**Tests.** `LongMeasurementTest` runs both beyond 60 s of simulated time, and requires the recall of a single step. `MeasurementStepsTest` counts the rows and queries per step at 3 billion rows.
`ClusterClientTest.WaitsBeyondTheDeadlineForALiveEndpoint` and `StopsWaitingForItsOnlyEndpointIfThatIsSilent` cover the command.
