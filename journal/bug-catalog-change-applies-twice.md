# One creation or drain applies twice

**Found by** independent model-run tests of the log and of recorded histories.

**Symptom.** When the serving node is paused or etcd's responses are delayed, one `PUT` creates its collection again after an acknowledged drop. One
drain likewise undoes a later activation.

**Cause.** The loops of `Catalog::CreateCollection` and `Catalog::SetIntent` ignore the outcome of their compare-and-swap, and write again if the next
read shows another state.

**State.** Open. A fix that makes both calls apply once was written and compiled, but not tested or merged in time.

**Tests.** `tests/known_bugs/log/one_put_recreates_dropped_collection.py`, `tests/known_bugs/history/one_put_creates_collection_twice.py`,
`tests/known_bugs/log/delayed_drain_undoes_later_activation.py`, expected to fail.
