# A member that was given up rolls etcd back

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One member continues alone with `--accept-data-loss` and fails. The other two continue with that flag. When all three start together,
etcd loses an acknowledged write, and the pair keeps its data as `abandoned-member-*`. Release 0695b4c passed one run.

**Cause.** A forced restart of two members does not raise `forced_restart_count`, so the single member outranks them.

**State.** Open. No fix was attempted. Raising the count by one gives both sides the same count; a count from the clock would order them.

**Test.** `tests/known_bugs/operations/returning_forced_member_rolls_back_etcd.py`, expected to fail.
