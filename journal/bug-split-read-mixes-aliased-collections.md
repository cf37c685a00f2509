# One Python read returned rows of two collections

**Found by** a model-run test of the clients.

**Symptom.** A `get` of 6,000 IDs, during which its alias was switched and rolled back, had rows of both collections. After one switch, it reported a drop.

**Cause.** The client compared the collection's ID before and after its requests, which assumes that a name never returns to an earlier ID. `sivf-export` did the same per page.

**Fix.** Every response of `/get`, `/count`, `/scan` and a search has `collection_id`, over HTTP and gRPC. The client compares those. Through an alias it repeats
the call, up to four times; a drop and an export still fail. Responses of writes have no such field, because a session already binds a write to one collection.

**Cost.** 35 bytes per response or search result. A split read sends two requests fewer, and an export one fewer per page.
Through an alias, on 5,000 × 32 rows and a loaded machine, three alternating runs had medians of 0.38 to 0.50 ms for a search (0.4.0: 0.44 to 0.51), and 17 to 18 ms for a batch of 1,024 (17 to 21).

**A mistake.** The new result type of `/get` fell to the default overload of the response budget, so large gets were not counted. Two tests of `api_test` showed it.

**Tests.** `test_split_read_through_a_switched_alias_has_one_collection` and `test_each_read_names_the_collection_that_answered`.
