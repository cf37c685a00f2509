# A new etcd member filled a disk with 98 MiB free

**Cause.** The supervisor expected 64 MiB to suffice. A new member preallocates its first log file and the next one, of 64 MB each.

**Fix.** `sivf etcd` and `sivf up` start a new member only with 128 MiB, including the log that it replaces. `sivf etcd` checks before it removes that log or changes
the membership.

**Test.** `test_new_member_waits_for_the_space_of_two_log_files`. **Cost.** None.
