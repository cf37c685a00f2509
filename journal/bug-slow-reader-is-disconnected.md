# A reader at 7.5 times the documented minimum rate is disconnected

**Found by** an independent model-run test of the API.

**Symptom.** A `get` response of 25 MB, read over HTTP/1.1 at 16 KiB/s on loopback, ends after 4.2 MB.

**Cause.** Progress is counted when a write to the socket returns. The kernel's send buffer holds 4 MB, and becomes writable only after a large part
has drained, which takes longer than the 30 s timeout.

**Fix.** Each periodic check of an HTTP/1.1 or HTTP/2 connection counts a change of the socket's unacknowledged bytes as progress. The reader then
received all 25 MB. `TCP_NOTSENT_LOWAT` was considered instead; it would disconnect clients that pause before a response which fits into the kernel's
buffer today.

**Cost.** One `ioctl` per check. Reads that the client's own receive buffer hides remain invisible to the server.

**Tests.** `ConnectionDeadlineTest`.
