# An alias attached to the next collection of a dropped name

**Found by** model-run tests of the clients and of the replication.

**Symptom.** After `v1` was dropped, an unrelated new `v1` was served through the alias, and a key that was limited to the alias could read and drop it.
A node that had missed such a drop took the new collection's session for a former one, and logged a permanent 409 for a valid write.

**Cause.** The alias stored only a name, which each node resolved in its own copy of the catalog.

**Fix.** The alias's log stores the collection's ID with the name. IDs are never reused, and a node that does not know one reads the catalog.

Aliases of 0.4.0 have no ID. The options were:

| Option | Verdict |
|---|---|
| Store the ID at the first request through the alias | An alias that is not used between the upgrade and a drop still attaches. Reads would write. |
| Store it before each drop | A drop would need the logs of all aliases to have a quorum. |
| Mark each catalog entry that 0.5.0 creates; an alias without an ID names only an unmarked one | Chosen. A name had one collection at the upgrade, and nothing is migrated. |

**Cost.** After a drop and a creation or restore under the same name, the alias must be set again, as the manual already said.

**Tests.** `test_alias_does_not_name_a_later_collection_of_the_same_name`, and the end of `test_alias_and_unfinished_restores_continue` for 0.4.0's alias.
The finder's script for the lagging node relied on the attachment. It passes with one more `PUT` of the alias after each creation.

**Independent check.** A developer who did not write the fix found that copy as strict as the original. Its faults, timing and assertions are the same.
It fails on 0.4.0 in its first round with the original 503 and 409, and passes all four rounds now. The tests above did not cover its case, since none has a node with an outdated catalog.
`IncarnationSimulationTest.NodeThatMissedARecreationDoesNotRefuseASessionOfAnAlias` now does: it fails with that 409 if the target is resolved by name again.
