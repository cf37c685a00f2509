# A waiting `sivf node drain` undoes a later activation

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node that is activated while `sivf node drain` waits becomes `draining` again.

**Cause.** The command polls by repeating the state change, unconditionally (`src/cli/drain_command.cc`).

**State.** Open. A fix with a token for the node's state was written and compiled, but not tested or merged in time.

**Test.** `tests/known_bugs/operations/waiting_drain_undoes_activate.py`, expected to fail.
