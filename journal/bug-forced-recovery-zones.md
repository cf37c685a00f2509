# A forced recovery ignored zones

Known from [zones.md](zones.md), and reproduced by `k33_forced_recovery_ignores_zones.py`: two of the new replicas shared a zone until the
controller moved one.

**Cause.** Spares were taken in the order of their IDs. **Fix.** Each spare comes from the zone with the fewest selected replicas.

**Test.** `ForcedRecoveryTest.SelectsSparesOfOtherZones`. **Cost.** None.
