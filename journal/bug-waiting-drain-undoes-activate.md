# A waiting `sivf node drain` undoes a later activation

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node that is activated while `sivf node drain` waits becomes `draining` again.

**Cause.** The command polls by repeating the state change, unconditionally (`src/cli/drain_command.cc`).

**Fix.** All polls of one command carry one session, and a later change of the node's state makes them fail; see
[changes that apply twice](bug-catalog-change-applies-twice.md), which has the cost.

**Tests.** `NodeSessionTest.RepeatedRequestDoesNotRevertALaterState` and `ClientCommandsTest.DrainSendsOneSessionWithEveryPoll`.
