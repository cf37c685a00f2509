# Large attributes break groups and pages

**Found by** model-run tests of updates, of users' reports and of unusual inputs.

**Symptoms.**

1. After updates had given rows seven arrays of 4 KB, `group_by` with `k` = 10 got a retryable 503 forever, and named a healthy segment as missing.
2. The hit of such a row got 400 as `search_after`.
3. A batch of 1,024 grouped pages, with keys of 1,000 bytes, took up to 4.6 GiB under a budget of 1 GiB.

**Causes.** A round read the whole records of up to 10,000 hits, which exceeded a worker's limit on a message. The cursor's decoder had the limit of an upsert. Each query of a batch kept the keys of its groups until the batch ended.

**Fix.** A round reads only the attribute of `group_by`, unless the request includes attributes. If the records of a full round could exceed their limit, those of the selected hits are read afterwards, on the same snapshot.
A cursor may have the attributes of any stored row. A batch holds one selection at a time, and a round's filter counts against the memory budget.

Always reading the records afterwards was rejected, since it would cost every such search a pinned lookup.

**Cost.** That lookup, in collections whose rows may have over 8,192 bytes of attributes.

**Test.** `tests/test_selection_of_large_rows.py`. Only the original reproduction measures the memory of a batch.
