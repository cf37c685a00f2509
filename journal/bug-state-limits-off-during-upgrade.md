# The state limits are off during an upgrade from 0.1.0

**Known from** [docs/installation.md](../docs/installation.md), and reproduced by an independent model-run test.

**Symptom.** With one stopped worker of 0.1.0, 20 million unfolded changes are accepted. Without it, writes get 429 at 16 million.

**Cause.** The limits take effect only once all nodes are upgraded, and the coordinator does not enforce them meanwhile.

**Fix.** While the manifest has no limits, a coordinator compares its latest snapshot with the default limit before it proposes a write. The state machine
is unchanged, so both releases apply the same entries. The controller plans folds and trimming for the same limit; otherwise writes could be refused
while no fold was due.

**Remaining.** Writes in transit can exceed the limit by their own size, and a node of 0.1.0 refuses nothing.

**Test.** `test_change_history_is_limited_while_a_node_of_the_first_release_is_down` in `tests/compatibility/test_rolling_upgrade.py`.
