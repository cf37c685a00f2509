# Review of the weakened checks

Earlier commits loosened several checks without an independent review. An independent model-run review ran the old form of each on `0af7c4c` or later.

| Check | Verdict |
|---|---|
| `DEADLINE` | The old check was wrong under loss on the client's link. The replacement is as strict, except there for calls without a result. |
| Log simulation | Restored |
| Cluster simulation: seeds | Restored |
| Cluster simulation: restarts beside a lost replica; disk damage during recreations | They hide an [open bug](bug-two-running-replicas-do-not-serve.md). The restarts are now checked for lost writes. |
| Two scripted log tests | They hide the same bug. |
| `TailMemoryTest` | Growth is restored. 4 MiB is not met, and is expected to fail. |
| Hot-shard tests | The old checks were wrong. The comparison that one lost is restored. |
| Drift test | Restored for `l2`. For `cosine` and `dot`, it hides a regression, and is expected to fail. |
| `CalibrationTest` | Confirmed |
| The 429 tests | The old checks were wrong. The case that they lost has a new test. |
| The restore-settings test | Confirmed |

## `DEADLINE`

The exception for a gap of `/livez` was already in the check before `c2f041e`. Without monitor files, as in all of `scripts/test`, the two checks are equal.

In the [namespace runs](namespace-run.md), the old check flagged 58 results whose node had answered within `timeout_ms`. The promise is that a node *sends* its
result in time, so it was wrong. With `respond-late`, both flagged the same 60 late results.

Of 5 unanswered calls in that run, the present check flagged 1. Correct nodes also had 1 to 6 such calls per run, so flagging all is no test either.
The record cannot tell a late response that was lost from a prompt one that was lost. The driver therefore prints both counts.

## Log simulation

Without the wait for addresses, seeds 0 to 19,999 pass, so the wait is removed. They include 6,619 and 7,604, but later changes have probably altered those
executions, so this does not show a fix. A former process that becomes a replica, beside a damaged disk, is still two losses, and a new seed may stall on it.
A directed schedule for that state gave no stall in 810 seeds. It then aborted, with and without the wait, on a check of the harness for a node that was
not running; we discarded it without finding the cause.

## Cluster simulation

The stalls below predate `0fd13be`, which fixes one case of their bug.

Seeds 800 to 999 pass, and are back.

With restarts beside a lost replica, 7 of 10 shards of 20 seeds stalled until the timeout (seeds 2, 53, 64, 115, 134, 149 and 169). The old check was right: two
replicas run, and the collection stops. `k19_two_running_replicas_do_not_serve.py` is its strict form, expected to fail. Avoiding the restarts also left their safety
unchecked. `LosesNoWriteWhenNodesRestartBesideALostOne` now performs them, returns the lost node on an empty disk, and applies all other checks. It has its own seeds,
so the existing executions are unchanged. 600 seeds pass.

With disk damage during recreations, 2 of 10 shards of 20 seeds stalled (37 and 46), both on the recreated collection; none showed a wrong answer. The case `unjoined_replica` of that
script is the strict form. **This restriction stays.** We tried to lift it with a client that drops a stopped collection after 20 s, and 4 of 10 shards of 40 seeds still stalled:
a drop is an entry of the collection's log, so a collection without a quorum cannot be dropped either.

## Scripted log tests

With a power loss, `RecoversFromLeaderThatStoreConfirms` and `RestartedFollowerJoinsNoQuorumUntilConfirmed` fail on all five seeds. The replacements are not as strict.
The old behavior was unsafe as long as a rebooted follower [cannot be told from a replacement](process-identity.md#what-is-impossible), but the result is an outage with two running
replicas. The case `follower_reboot` is the strict form. `RebootedFollowerWaitsUnlessTheThirdIsExcluded` checks that the wait loses nothing.

## `TailMemoryTest`

| Rows | 2,000 | 200,000 | 2,000,000 | 20,000,000 |
|---|---|---|---|---|
| Peak bytes | 7,184,120 | 7,213,848 | 7,254,104 | 7,337,848 |

The tested growth is 0.56%, so the limit is 1% again. 4 MiB cannot hold since `11beb67`: 256 queries reserve 12 `k` + 64 deferred rows of 32 bytes each, over 5 MiB.
The documented bound, proportional to queries × `k`, holds. The limit is now 8 MiB instead of 16.

## Hot shards

With two lists, the process test failed 1 of 8 runs: the second list's shard gained the copy, which the documented rule allows. The simulated test failed 1 of 10 seeds with two lists, where no shard
gained a copy, and none with one. A load that is divided between two shards need not reach the rule's thresholds.

But `82b4fc1` also reduced the compared hits from 100 of two lists to 10 of one. The process test compares both again, with too few queries of two lists to move the load.

## Drift

| Scanned share | `l2` | `cosine` | `dot` | `cosine`, supplied centroids |
|---|---|---|---|---|
| `246996a`, one run | 0.66 | 0.50 | 0.58 | 0.47 |
| `0695b4c`, one run | 0.64 | 0.89 | 0.84 | 0.88 |
| `0af7c4c`, five runs | 0.59 to 0.64 | 0.87 to 0.88 | 0.84 to 0.85 | 0.92 to 0.93 |

The limit of 1 let a regression pass: queries like a few drifted rows now scan up to twice the rows. Recall was at least 0.987, so it costs time, not answers. No fix was tried,
since scanning less risks recall.

## `CalibrationTest`

Seeds 1 to 16 give 0.9726 to 0.9848, with a mean of 0.979 and a standard deviation of 0.003. One seed would exceed 0.985 after about one in 30 unrelated changes of the random sequence, so the old
check was wrong. The mean of four has the same limit and half the noise, so it detects an expected recall above 0.985 more often. The lower bound applies to four seeds instead of one.

## 429

The old tests required that one batch makes a node refuse a small search. docs/overload.md promises the opposite, and the HTTP test now asserts that. Status, code and `Retry-After` are checked as before.
However, we found no remaining test in which a whole node refuses small searches. `RefusesSmallSearchesBeyondTheirLimit` adds that.

## Restore settings

The test's target lacked the backup's `target_recall`, and a restore must refuse such a target. Only the setup changed. `test_restore_refuses_a_target_with_patched_settings` checks that refusal.

`NoSearchLacksASegmentWhoseSlowMoveIsAborted` no longer awaits the activation before its sweep of crash times. Once that acknowledgment needed other nodes' copies, the
move had committed by the first step, and the test failed its coverage check.

## Second review

An independent model-run review read the checks that were changed after 0.3.0. It ran only the Python tests that it changed and the expected failure for new views, on a release build.

### Jobs after the faults

The old timeout of 120 s for two jobs was wrong under a sanitizer, where correct jobs take 20 to 35 s each. **Its replacement in `a90ce7a0` was not as strict.** If every job after a fault waited 70 s for a lost
node, the old check failed. The new one passed, since `test_job_work.py` has no faults and counts only searches. So the old timeouts apply again in builds without a sanitizer, beside the new checks.
With stubbed jobs of 70 s, the check now fails. Real jobs took 9 to 29 s for all kinds together, in six runs on a loaded machine.

**Still weaker:** under TSan, the old timeout also detected jobs that needed two to three times the CPU. Only a calibration's searches have such a bound now.

By reading, a correct product does not exhaust `MAX_JOB_COUNT`. The recorder repeats a submission after 429, 503, 504 or no response without counting a job, and any other refusal already violates the check of statuses.
The controller retries a transient error for two minutes within the same job. The count gives each kind at least two attempts.

`test_job_work.py` could fail on a correct product: a calibration that is retried after a timeout repeats its searches, against a margin of 1.5. It is now `release_only`. We saw no such failure.

### Other checks

| Check | Verdict |
|---|---|
| The upgrade test counts a segment's holders, and awaits the end of a move | Justified: the balancer may move a segment, and adds the new holder first. A lost or a permanent extra copy still fails. A needless move passes. |
| A short absence moves no data without shards | Restored by `662f2e92`. The test now asserts its layout, whose silent change had removed that case. |
| A fault is repeated if its layout permitted no seed round; seed rounds count from 4 holders | Justified: 4 is the coordinator's threshold. Each fault must still show a seed round, and the record of every attempt is checked. |
| C++ tests time out after 2,400 s instead of 900 | Justified: it detects hangs. The simulations' limits are in simulated time. |
| A calibrated level may be 23 instead of 22 | Justified: the test distinguishes it from the raised levels, which start at 24. |
| 15 simulated seconds instead of 10 precede one check for garbage | Justified: a rebalancing may follow the job, and snapshots retain its sources. No file may remain, as before. |
| The fitted level is 8 ± 5 | Not relaxed: the former margin of ±1.5 equals 8 ± 6. |
| Acknowledged creations are required on average instead of per seed | Justified: that was a coverage check, which 7 of 3,000 correct seeds missed. Each seed now also creates all names after the faults. |
| Audited recall of new views passes at 0.94 | Not relaxed: the former script had that limit, which is 1.5 standard errors of 1,000 queries below the target. |
| The expected failure for the first new views was removed | Already restored, at 0.95. It measures the README's 0.81. |
| TSan omits the simulations | Justified: they have one thread. |
| Tests skip without an earlier binary | Justified: `scripts/test` always builds and passes them. |
| The expected failures for the 0.1.0 client and for an unfinished rolling upgrade were removed | They test what is [no longer supported](one-release-at-a-time.md). That withdrew a promise, and fixed nothing. |

### Still weaker

| Check | What it misses | Why it is not restored |
|---|---|---|
| The recall tests see [one draw](reproducible-training.md) of the samples | Models that miss a limit in some percent of the trainings, including two known excesses of scanned lists | Fresh draws would fail by chance until those are fixed. |
| The cluster simulations damage no disk during recreations, and their main seeds restart no node beside a lost replica | The stalls of the first review | Those bugs are open. The restarts have an expected failure; the stall during recreations has none. |
| The drift test's limit of the scanned share under `cosine` and `dot` | The regression of the first review | It is open, and has an expected failure. |
| The cluster simulations use large rewrite steps | Small steps beside concurrent clients. One seed took 81 s against 60, and its cause is only presumed. | That seed needs an explanation first. `RewriteSimulationTest` has small steps and faults. |
| The test of the [late exclusion of a silent etcd member](bug-silent-etcd-member-excluded-late.md) is a non-strict expected failure | **Any regression of that fix**, which has no other test | It races with a real timer, so an ordinary test would fail under load. It needs a simulated clock. |
| Tests skip without a tmpfs, a user namespace or AVX2 | Their whole subject, on such a machine | A failure would depend on the machine's permissions and processor. |

## Third review

An independent model-run review read the existing assertions that were changed after `a90ce7a0`. It ran nothing.

| Check | Verdict |
|---|---|
| A restoring collection applies 300 updates by filter, instead of refusing the 257th | Justified: the limit was raised. The rows are checked more strictly, since each update depends on the previous one, and the old ones matched no row. **Weaker for the refusal:** only `RestoreRecordTest` reaches it, with deletes by filter, and no test of a restore sees the HTTP 429. |
| `test_edit_limits.py` sends 80 MB of updates by ID, instead of 20 updates by filter | As strict: it remains a strict expected failure with the same timeouts, now `release_only`. Both former cases have ordinary tests. The README's other two triggers, 16,384 updates by filter and the memory budget, have no expected failure. |
| A repeated import after a `chmod` and a delete must fail, instead of succeeding | As strict: it requires the message, the same rows and no open job. The behavior changed to that of any resumed import, which docs/import.md states. Success after a `chmod` is still tested, with `--job` and after a commit. |
| Filtered searches probe more lists on average, instead of for each query | **Weaker**, but [the old check required the bug](bug-broad-filter-probes-most-lists.md). A single query that fails to widen now shows only in the mean recall, whose limit is unchanged. An upper bound for a filter of all rows is new. |
| `probe_rule_test.cc` and `effort_test.cc` no longer require wide margins, no cutoff and headroom of every filtered search | **Weaker for the first round**, by the same design. Further rounds must have wide margins and no cutoff. The recall of broad filters fell from about 0.995 to 0.975. |
| The drop on full disks has 120 s instead of 15, and is `release_only` | Stricter overall: it was a non-strict expected failure, which could not fail on that timeout. |
| The expected failures for writes without a nonce and for a write in transit are narrower; the one for a retry's version is removed | Justified: each former case is now an ordinary test. |
