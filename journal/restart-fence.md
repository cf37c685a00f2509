# A restart invalidates confirmed files

## Problem

The whole-cluster simulation lost a delete bitmap in 1 of its first 2,870 seeds:

1. Node A synced the bitmap for an open transaction and confirmed it.
2. A's disk was wiped. A restarted, loaded all that the manifest assigned to it, and reported that it was ready.
3. The transaction committed, naming A and B as holders.
4. B's disk was rolled back before A had fetched the file again.

Two disks failed within a second, which two copies cannot survive in general. But the second failed after `/readyz` had
declared the first repaired, and an operator who replaces disks one by one relies on exactly that. Our wrong assumption
was that the manifest describes everything that a node has promised to store.

## Options

| Option | Result |
|---|---|
| The controller checks the holders' process IDs before it commits | Narrows the window to one commit, which can itself be delayed without bound. |
| A restarted node is not ready until older transactions and jobs end | Safe, but a long import delays readiness by minutes. |
| A restarted node aborts all open transactions | Safe, but any restart repeats a long import. |
| **A restarted node logs its restart; a commit is conditional on the last one** | Safe. The controller asks the holders to confirm the files again, which is free where they exist. |

The node logs the entry only if a transaction or job is in progress, and is ready only afterwards.
