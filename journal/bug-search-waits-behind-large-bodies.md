# Searches are answered seconds after `timeout_ms` beside large upserts or gets

**Found by** independent model-run tests of the API and of search.

**Symptom.** A search with `timeout_ms` 200 and over 4,096 hits got 200 after 3.8 to 5.5 s beside 16 upserts of 60 MB, and after up to 3 s beside two
large gets.

**Cause.** Large bodies and results are decoded and encoded in one small FIFO thread pool, without deadlines.

**State.** Open. No fix was attempted yet.

**Tests.** `tests/known_bugs/api/search_exceeds_timeout_behind_large_bodies.py`, `tests/known_bugs/search/search_response_waits_behind_large_gets.py`,
expected to fail.
