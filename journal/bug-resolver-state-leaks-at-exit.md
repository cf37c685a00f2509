# A command leaks its DNS state when it exits just after a lookup

**Found by** CI, in the ASan run of `test_kubernetes_manifest.py`. The same test had passed before on the same commit.

**Symptom.** `sivf status` exits with 1 and a LeakSanitizer report of 28 bytes from `__res_context_send`. Release builds show nothing.

**Cause.** Each lookup has a detached thread. glibc frees a thread's DNS state after its last destructor, where LeakSanitizer no longer
scans the thread. `sivf status` looks up the nodes' names last, so it can exit within that window.

**Fix.** The thread frees the state itself before it delivers its result. Joining the thread was rejected: a lookup that has timed out
cannot be joined, and may end at any moment. A suppression would hide real leaks of `getaddrinfo` results. There is no cost.

**Test.** `tests/faults/test_exit_after_lookup.py` holds the thread in that window until the process exits.
