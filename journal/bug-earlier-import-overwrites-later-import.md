# An import into an absent collection overwrites a later import

**Found by** an independent model-run test of the clients.

**Symptom.** While import A checks its rows, import B creates the collection and succeeds. A then replaces B's rows, and both exit with 0.

**Cause.** A has no job until the collection exists, so it ranks above B. `require_unwritten` noticed only upserts and deletes.

**Fix.** That condition also sets `Job.replaces_no_rows`. The job fails, publishing nothing, if a worker would mark a live row of an existing segment.

**Rejected.** Refusing every collection with an import would break parallel first imports of disjoint IDs. Letting the existing rows win would be silent
and wrong if B began before A, which the server cannot tell.

**Remaining.** If B has its job before A but publishes after it, A wins, as the ranks of the jobs say. The flag needs state version 2 on all nodes.

**Test.** `test_import_into_an_absent_collection_replaces_no_row_of_a_later_import` in `tests/test_import.py`.
