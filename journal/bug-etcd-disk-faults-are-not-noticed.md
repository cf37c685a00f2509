# `sivf etcd` missed three faults of a member's disk

**Finder.** A model-run test of client histories under disk faults.

| Symptom | Cause | Fix |
|---|---|---|
| With read errors on all three disks, a supervisor began to erase its directory for a new cluster, without consent. | An unreadable write-ahead log counted as none. | It counts as a refused log, which blocks a new cluster. |
| One member's disk hung. A later restart of another member stopped etcd until that disk responded. | A member counted as healthy while its supervisor answered, and a process in a hung system call does not exit. | A supervisor reports that its member has not served for 5 s while the others do. They then exclude it like an unreachable one. |
| The logs of two running members were damaged, 20 s apart. After the next restart of all hosts, etcd waited for consent. | etcd reads its log only at a start, and nothing else read it. | Each supervisor scans the log every 5 to 20 s. If two scans in a row end before the applied index, the member joins again under a new identity. |

Replacing a damaged member at once would stop a running etcd if two noticed together. So a member stops only while all three serve, and only if no member with an earlier name reports damage too.

**Result.** With a frozen file system, a creation succeeded 2.9 s after the restart of a second host, instead of not within 30 s.

**Cost.** The scans, and one status call for each. A hung member is excluded only after over 10 s.

**What remains.** The scan reads through the page cache, so it misses damage of the medium under cached pages, and it does not read etcd's snapshot files. `sivf up` had [the first bug too](bug-up-erases-unreadable-etcd-logs.md).

**Tests.** In `tests/test_etcd_members.py`: `test_unreadable_logs_are_not_replaced_by_a_new_cluster`, `test_member_that_neither_serves_nor_exits_is_excluded` and `test_members_whose_logs_are_damaged_while_they_serve_are_rebuilt_in_turn`.
