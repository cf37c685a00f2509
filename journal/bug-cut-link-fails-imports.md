# One cut link failed imports and trainings at once

**Found by** a model-run test of maintenance.

**Symptom.** The link between the controller and one worker is cut. A distributed training, or an import into shards that needs this worker, fails with
`INVALID_ARGUMENT`: "the relayed method_id is 170".

**Cause.** [Relays](bug-cut-link-to-controller-stops-jobs.md) accept a list of methods. Five later tasks were never added, and nothing noticed that without a cut link.

**Fix.** The list has them. `WorkerRoutes::Call` is now the controller's only route, and aborts on a method outside the list, so the first test of a new task reveals the omission.

**Cost.** A search of 18 integers per call; not measured.

**Test.** `SingleFaultTest.ImportsAndRetrainsOnAllWorkersWithoutALinkToOne`.
