# Three seeds of the cluster simulation stall

**Found by** model-run sweeps of new seeds: 100258, one of about 3,860, at commit `0695b4c`; and 200185 and 201151, in a later sweep of 1,600 from
200000.

**Symptom.** Seeds 100258 and 201151 time out waiting until corrupt files are repaired or removed, beside an open import. In seed 200185, the log's
leader is lost for good 0.5 s after it excluded a replica with a full disk, and no election follows.

**Cause.** Not found. Seed 200185 resembles [a log that stops with two running replicas](bug-two-running-replicas-do-not-serve.md).

**State.** Open. No fix was attempted yet. Seeds do not carry over between builds, so the later two were not compared with an older one.

**Test.** There is no expected-failure test. At `0695b4c`, this shows the first seed:

    SIVF_FIRST_SEED=100258 SIVF_SEED_COUNT=1 node_test --gtest_filter='ClusterSimulationTest.Keeps*'
