# One creation or drain applies twice

**Found by** independent model-run tests of the log and of recorded histories.

**Symptom.** When the serving node is paused or etcd's responses are delayed, one `PUT` creates its collection again after an acknowledged drop. One
drain likewise undoes a later activation.

**Cause.** The loops of `Catalog::CreateCollection` and `Catalog::SetIntent` ignore the outcome of their compare-and-swap, and write again if the next
read shows another state.

`sivf node drain` had the same effect without a fault, because it polls by repeating its request.

**Fix.** After a write that may have applied, both loops write again only while the key has the same revision, and otherwise answer 503. A client would
retry that 503, so `sivf node` opens a node session, which holds the version of the node's state. The stored intent names the session that wrote it. A
request with a session replaces only the state that the session read or wrote itself.

**Rejected.** An expected version alone: `remove` changes the state several times, so it cannot tell its own lost attempt from another request.

**Cost.** One more request per `sivf node` command. A waiting `drain` fails once another request activates or removes the node. Nodes of an older
release have no node sessions, and the command then works as before.

**Tests.** `ClusterDirectoryTest.PausedCreationDoesNotOutliveADrop`, `ClusterDirectoryTest.PausedDrainDoesNotRevertAnActivation`,
`NodeSessionTest.RepeatedRequestDoesNotRevertALaterState`, `ClientCommandsTest.DrainSendsOneSessionWithEveryPoll`.
