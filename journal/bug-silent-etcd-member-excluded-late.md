# The etcd member of a silent machine is excluded late

**Found by** an independent model-run test of the log.

**Symptom.** The exclusion took 10.1 to 12.2 s on a loaded machine, against the documented 3 to 4 s. If another machine restarts 5.5 s after the first
became silent, no search succeeds for 35 s.

**Cause.** The membership keeper's probes run in sequence, with timeouts of 1 s and 2 s on top of the 3 s. The witness is read before them, which can
cost another round.

**Fix.** After a timeout, the 3 s count from the previous round, at most 2 s earlier, and are checked after each probe. A slow round is followed at once by the next.
The read from the silent member waits 1 s, and the witness is asked after it.

**Test.** Only `tests/known_bugs/test_running_majority.py`, in its last test, which depends on real time and so can still fail on an overloaded machine. It passed five
of five runs on a busy one.

**Cost.** A paused machine is excluded, and so copies the store, after a shorter pause.
