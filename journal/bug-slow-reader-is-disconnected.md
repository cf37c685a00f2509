# A reader at 7.5 times the documented minimum rate is disconnected

**Found by** an independent model-run test of the API.

**Symptom.** A `get` response of 25 MB, read over HTTP/1.1 at 16 KiB/s on loopback, ends after 4.2 MB.

**Cause.** Progress is counted when a write to the socket returns. The kernel's send buffer holds 4 MB, and becomes writable only after a large part
has drained, which takes longer than the 30 s timeout.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/api/reader_above_minimum_rate_is_disconnected.py`, expected to fail.
