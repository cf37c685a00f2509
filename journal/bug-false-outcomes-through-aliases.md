# Deletes and retries through aliases reported false outcomes

**Found by** a model-run test of the clients, and the first by a reading of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `sivf collection delete ALIAS` printed "Deleted" and kept the collection, if the alias was deleted meanwhile. | A 404 acknowledges a repeated drop, and only one of several paths checked that the session's collection was gone. | Every 404 of a drop with a session passes that check, against the collection's log. Otherwise it is 409. | `test_drop_through_a_deleted_alias_is_not_acknowledged` |
| `sivf alias delete` succeeded for a name that was no alias, and so did Python after a lost response. | An alias's session also opens for an absent name. | Both read the alias first. Accepting a 404 only after a retry would still succeed whenever the first endpoint is down. | `test_command_fails_to_delete_a_name_that_is_no_alias`, `test_retried_deletion_of_an_absent_alias_fails` |
| A Python write raised `AlreadyExistsError` if the alias was switched between a timeout and the retry. | The client expected a message that the server never sent, and no test had both sides. | It expects the real one. | `test_unanswered_write_continues_in_the_next_collection_of_an_alias` |

**Cost.** One more request per deletion of an alias.
