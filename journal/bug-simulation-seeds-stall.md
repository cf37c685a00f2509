# Three seeds of the cluster simulation stall

**Found by** model-run sweeps of new seeds: 100258, one of about 3,860, at commit `0695b4c`; and 200185 and 201151, in a later sweep of 1,600 from
200000.

**Symptom.** Seeds 100258 and 201151 time out waiting until corrupt files are repaired or removed, beside an open import. In seed 200185, the log's
leader is lost for good 0.5 s after it excluded a replica with a full disk, and no election follows.

**Cause of 100258.** A replay at `0695b4c` waits for one file: a corrupt copy of an import's record on n3, whose holders had become n0 and n1. That is
[a moved record file that is never removed](bug-moved-record-file-is-never-removed.md), which has a fix and a scripted test.

**The other seeds** pass at `2e913c2` and `edf858e`. The build of their sweep is not recorded, so they could not be replayed. 201151 has the symptom
of 100258. 200185 stays unexplained, and resembles [a log that stops with two running replicas](bug-two-running-replicas-do-not-serve.md). 4,000 new
seeds from 300000 passed at `edf858e`.

**Later.** At `054a8ee`, seeds 701777 and 704003 stall with the symptom of 200185. Their status names an excluded, an unreachable and a recovered replica,
which is the open case `excluded_returns` of that bug.
