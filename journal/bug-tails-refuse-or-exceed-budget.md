# Tails refuse upserts for 30 s, or exceed the memory budget

**Found by** an independent model-run test of b5c54c8.

**Symptom.** A load into twelve collections got 429 until the client gave up. With a node down, tails with `replication_factor` 3 made a healthy collection
refuse upserts, and refused one-row upserts themselves. During a first import, a tail grew to four times its limit.

**Cause.** A refusal started no flush, and the exemptions of `TailBudget` misjudged which tails a flush would free.

**Fix.** [One rule](memory-budget.md) for all tails, and the log command `RequestFlush`.

**Tests.** In `TailBudgetTest`: `RefusalFlushesTailsWhoseFlushIsNotDue`, `TrainedTailsWithTooFewWorkersStarveNoOther`, `BulkLoadsWithTooFewWorkersLeaveRoomForSmallUpserts`,
`BoundsTheTailDuringTheFirstImport`, `RefusalRepeatsAFailedFirstTrainingSoon` and `TailsWhoseFlushStallsStarveNoOther`; under faults, `KeepsPromisesWhileTailsFillTheirBudget`. `AdmitsUpsertsIntoTailWhoseTrainingIsNotDue` required the exemption of a lone untrained tail;
`TrainsALoneTailAtTheLimitAndAdmitsEveryUpsert` replaces it.
