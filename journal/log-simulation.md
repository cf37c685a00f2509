# Log simulation

## Problem

Recovery bugs need several faults within milliseconds of each other. `log_simulation_test.cc` runs the production classes
on three to five nodes with 14 random faults per seed, and with limits so small that a few dozen entries cause
checkpoints. A seed takes 5 to 7 ms. Seed numbers below refer to the code at the time; any change reshuffles them.

## Bugs found

All four left a healed cluster without service. None violated safety.

| Seed | Cause | Fix |
|---|---|---|
| 195 | A replica with a full disk counted as complete before that flag was durable. An epoch was claimed with its support, it restarted, and two replicas then reported missing data forever. | The flag counts only once synced. |
| 7530 | All replicas restarted between the first claim and the first vote. Each ended its poll after two responses to try the bootstrap, and so never saw the three that an election needs. | No bootstrap attempt once etcd has shown a record. |
| 4804 | Two lagging followers needed a checkpoint and long-polled each other. Empty responses counted as success. | A replica tries its sources in turn. |
| 1868 | The new node of a joint configuration won the election. The old replicas lacked that configuration, so the leader was not among their sources. | The sender of the last append is the first source. |

After these fixes, 252,000 distinct seeds passed, over three revisions that differ only in timing rules.

## Do the checks detect anything?

Each rule was removed in turn, and the first 2,000 seeds were run.

| Removed rule | Detected by |
|---|---|
| A restarted replica recovers first | Seed 2: stale read |
| Reads wait for the recovery target to commit | Seed 4: stale read |
| A repeated proposal is appended once | Seed 5: applied twice |
| Only recovered replicas form an election majority | Seed 15: disagreement |
| The leader applies only stable entries | Seed 38 |
| Acknowledgment follows the sync | Seed 89: disagreement |
| Recovery needs a confirmed leader | Seed 807: disagreement |
| A read follows the newest configuration | Seed 1124: stale read |
| Only recovered replicas acknowledge | Scripted test only |
| Voters are checked for restarts | Scripted test only |
| An earlier epoch's entry commits only with a current one | Unit test only |
| A joint commit needs both majorities | Unit test only |
| A configuration entry carries the commit index | Unit test only |

The first fault mix missed the confirmed-leader rule as well: partitions only accumulated until the next heal, so a wiped
replica never met a deposed leader alone. A fault that moves the partition fixed that. The last five rows had no failing
test at all until this experiment; their tests were written for it.

## What the simulation cannot see

It charges no time for computation, and so missed the election loop of `log-large-entries.md`. Forced recovery has
scripted tests only, since it may lose entries by design.

On four real processes with one writer and one reader, the longest write was 800 ms with the leader paused, 805 ms with
it killed and 27 ms with a follower paused; the longest search was 12 ms. After `kill -9` of all nodes and the removal of
the leader's directory, every node held all 4,520 acknowledged rows.
