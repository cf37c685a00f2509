# Jobs stall with an upgraded controller and a worker of 0.1.0

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `/compact` stays at "calibrating nprobe" and blocks later jobs. One job failed after 134 s with "node n2 counted 134 lists and 0 radii".

**Cause.** The controller requires `list_radii`, which a worker of 0.1.0 does not send.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/operations/jobs_hang_during_rolling_upgrade.py`, expected to fail.
