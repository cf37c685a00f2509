# One flipped bit freezes an etcd member that still votes

**Found by** an independent model-run test of the fixes to etcd.

**Symptom.** With a high bit of `consistent_index` flipped in its database, a member skips every later entry, answers reads from its frozen state, and
passes `sivf ready`. Of 160 starts with random damage, 8 left the member diverged. No wrong answer of sivf's API was seen.

**Cause.** etcd 3.4 has no checksum of its database, and the supervisor and the nodes accept any successful read.

**State.** Open, not attempted. The supervisor could compare the revision or hash with both other members and rejoin if only its own differs. That
would erase a directory automatically, which needs more testing than there was time for.

**Test.** `tests/known_bugs/operations/flipped_etcd_index_freezes_a_voting_member.py`, expected to fail.
