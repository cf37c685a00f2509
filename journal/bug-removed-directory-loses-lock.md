# A running node's removed directory loses its `node_id` file and lock

**Known from** [safety-review-operations.md](safety-review-operations.md), and reproduced by an independent model-run test.

**Symptom.** After the removal, a process with another ID runs on the same directory, and the owner is refused at its restart.

**Cause.** The directory was claimed only once, at startup.

**Fix.** `DataDirectoryClaim` checks every second which directory the path names, locks a new one and restores a missing `node_id` file. If another
node has claimed the directory first, the process exits instead of sharing it. Earlier locks stay, since the registration names the first.

**Cost.** One thread, and four system calls per second. Two processes can share a recreated directory for up to a second.

**Test.** `test_running_node_claims_its_replaced_directory` in `tests/test_process_identity.py`.
