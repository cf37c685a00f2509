# The state limits are off during an upgrade from 0.1.0

**Known from** [docs/installation.md](../docs/installation.md), and reproduced by an independent model-run test.

**Symptom.** With one stopped worker of 0.1.0, 20 million unfolded changes are accepted. Without it, writes get 429 at 16 million.

**Cause.** The limits take effect only once all nodes are upgraded, and the coordinator does not enforce them meanwhile.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/known/k15_state_limits_are_off_during_upgrade.py`, expected to fail.
