# Two directories of a clone confirmed each other's log

**Symptom.** A running cluster is copied, and both take writes. Two nodes of the original then start with the clone's directories. They elect a leader and
serve the clone's rows if the third replica is empty, had missed the writes, is down and excluded in the clone, or has not marked its last write as committed.

**Cause.** The clone's history merely extends the one in etcd's record. An epoch that etcd lacked counted as a rollback of etcd once any peer had it, even
a peer whose own files awaited confirmation.

**Fix.**

- If etcd's record has an earlier epoch, unconfirmed files need a response of every replica, none with lost data. Without a response of etcd, they wait.
- The record's [witness](bug-two-rolled-back-replicas.md) is part of its history. So each write of the original is in etcd or on all three replicas, and contradicts the clone.
- A replica syncs its stable index 1.5 to 3 s after the last write. Before, only the next write recorded it.

**Failed attempt.** The first version also waited if the third replica had conflicting *uncommitted* entries. Seed 77 of the log simulation then never recovered:
a deposed leader had such entries, etcd lost its successor's epoch, and all nodes restarted. That is one loss, and must serve.

**The last 3 s.** A third replica that stopped right after the original's only batch since the copy has recorded no commit of it. This entry used to claim that
its disk then equals seed 77's. It does, but the *other two* disks differ: a clone begins with a restart of all replicas, so all three elect its first leader,
while a deposed leader has not voted for its successor.

- The lineage now marks each epoch for which every member voted (`unanimous_epochs`).
- A voter's log ends no later than the candidate's, and afterwards receives only entries that follow the first of that epoch. A member whose log ends after the
  candidate's, and lacks that epoch, has therefore not voted. It counts as diverged, whether or not it knows of a commit. This needs no record in etcd.
- An acknowledged write that is not in etcd's witness is on the third replica, and follows the copy's last entry. So that replica always meets this condition.
- If the third replica was excluded at the time of the copy, two elect the clone's leader. The original then either has a witness, or has readmitted that
  replica, whose disk holds that commit.
- A claim in etcd confirmed every epoch up to it, so a failed election of the original confirmed the clone. Now only the claim of that epoch's leader does.
  Under another claim, the files wait for a loaded replica that has their epoch, or for a response of every member.

| Option | Verdict |
|---|---|
| A witness or a second sync for the first batch after an idle period | Incomplete: the copy may be taken between any two batches. |
| The same for every batch | Complete, but each write waits for two syncs in sequence, or for etcd. |
| **Compare the recorded votes with the third replica's log** | Chosen. Writes cost nothing more. |

**What remains.** Each case has a second loss, or an operator's command, that removes the evidence:

| Case | The history that looks the same |
|---|---|
| etcd is emptied, or was unreachable since the write, and the third replica is empty or lacks the write. With an emptied etcd also if it is down. | The original never wrote. |
| The clone has run `sivf node recover --accept-data-loss`. The third replica moves its files to the quarantine. | The original ran it, and etcd was rolled back. |
| The clone continued from memory images and held no election of all three, and the third replica stopped within 3 s of the original's only batch. | Seed 77. |

Each has a test that expects its failure: `TwoClonedDisksWaitBesideAnEmptyOneAndAnEmptyStore`, `TwoClonedDisksWaitAfterAForcedRecoveryOfTheClone` and
`TwoClonedDisksOfMemoryImagesKeepAnEntryOfTheLastSeconds`. The last two obtain the original by replaying the simulation's seed.

**Cost.** One sync per replica when a log becomes idle. If etcd is rolled back across an election and all replicas restart before a leader repairs it, the log waits for a
replica that is down or empty, even an excluded one. `sivf node recover` ends that wait.

**Tests.** `FileReviewTest.TwoClonedDisks*`, `ClaimOfTheOriginalDoesNotConfirmTwoClonedDisks`, `WitnessContradictsTwoClonedDisksBesideAStaleReplica` and `ServesBesideAStaleReplicaAfterARollbackOfTheStore`.
