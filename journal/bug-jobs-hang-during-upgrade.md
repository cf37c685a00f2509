# Jobs stall with an upgraded controller and a worker of 0.1.0

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `/compact` stays at "calibrating nprobe" and blocks later jobs. One job failed after 134 s with "node n2 counted 134 lists and 0 radii".

**Cause.** The controller requires `list_radii`, which a worker of 0.1.0 does not send.

**Fix.** A response without radii contributes only its row counts. A list that no upgraded worker measured gets the mean radius of the others. The margin is
then fitted by searches that use those summaries.

**Rejected.** Skipping the calibration until the upgrade ends would leave a newly trained model with a guessed `nprobe`.

**Cost.** The estimated radii stay until the next calibration. Their effect on the number of probed lists was not measured.

**Test.** `test_jobs_finish_with_a_worker_of_the_first_release` in `tests/compatibility/test_rolling_upgrade.py`, which also checks the recall.
