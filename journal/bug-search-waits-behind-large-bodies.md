# Searches are answered seconds after `timeout_ms` beside large upserts or gets

**Found by** independent model-run tests of the API and of search.

**Symptom.** A search with `timeout_ms` 200 and over 4,096 hits got 200 after 3.8 to 5.5 s beside 16 upserts of 60 MB, and after up to 3 s beside two
large gets.

**Cause.** Large bodies and results are decoded and encoded in one small FIFO thread pool, without deadlines.

**Fix.** Searches have their own threads for large bodies, over JSON and gRPC. A timer refuses a search with 504 if the encoding of its result has not
started by its deadline; an atomic flag decides between the timer and the thread. With `timeout_ms` 200, the slowest response then took 450 ms beside
the upserts, against 379 ms for k = 10, and 118 ms beside the gets, on a loaded machine.

**Cost.** Two or more further threads.

**Not covered.** An encoding that has started is completed. The timeout is part of the body, so a large search that waits behind other large searches
learns of it only once it is decoded.

**Tests.** `LargeBodiesTest`.
