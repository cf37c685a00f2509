# Unreadable pages of a mapped segment

## Problem

A segment's rows are read through `mmap`. When the file is truncated or the disk returns an error, the read raises SIGBUS.
`test_repairs_segment_files_truncated_under_a_running_node` showed that the node died at its next search. After a
restart it repairs the file, but a bad sector should cost one copy of one segment, not the node.

## Options

| Option | Outcome |
|---|---|
| `pread` for every row | Not built: a system call per reranked row, on the path of every query. |
| `siglongjmp` out of the scan | Not built: it skips destructors, and every reader needs a jump buffer. |
| Replace the whole mapping by zeros | Not built: other threads would read zeros from rows that they have just verified. |
| **Replace the faulting page by zeros** | Every mapped byte is used only under a checksum, so the existing path for a corrupt row reports and fetches the file. The scan is unchanged. |

## The remaining race

A row is verified and then used. If its page disappears between the two, the handler would turn a crash into a wrong
distance, or a merge into a wrong row. So the handler counts the replaced pages, and a worker fails every request during
which the count grew. That is two atomic loads per request. No test produces this interleaving on a node; a unit test covers
the check itself.

Bytes that change in place between verification and use raise no signal, and are not detected. That includes the rest
of the last page of a truncated file. The window is the time to compute one distance or copy one row.
Each reader has since been changed to [verify the copy that it uses](bug-row-changes-after-verification.md), which closes that window for merges too.

A disk error was not injected. The kernel reports it with the same signal and code as a truncation.
