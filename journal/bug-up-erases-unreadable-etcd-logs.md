# `sivf up` erased etcd logs that it could not read

**Finder.** The search for the same mistake after [the fix of `sivf etcd`](bug-etcd-disk-faults-are-not-noticed.md).

**Symptom.** The members' write-ahead logs cannot be opened. `sivf up` reports that no member has usable data and suggests `--accept-etcd-data-loss`, which erases them. If `cluster.json` is lost too, it erases them without that option.

**Cause.** An unreadable log counted as none.

**Fix.** Before it starts a new etcd cluster, `up` fails at an unreadable log, and names its directory. With the option, it keeps that directory as `abandoned-member-*`.
A single unreadable member is still replaced, since the quorum has all writes.

**Cost.** The disk space of those directories.

**Test.** `LocalEtcdTest.NeedsConsentToReplaceUnreadableLogsAndKeepsThem`.
