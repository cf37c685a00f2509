# An import part was acknowledged with one copy, or refused by one full disk

**Found by** model-run tests of maintenance, of disk faults and of inputs.

**Symptoms.**

1. The worker that has stored a part dies while a second one copies it. The upload gets 200, and the import later fails with `DATA_LOSS`.
2. A node with a full disk refuses all parts, although the other workers have room.
3. A valid part of 55 MiB, whose arrays take 282 MB as records, gets a retryable 429 from every idle node.

**Causes.** `StagePart` chose the first holder once, and only logged a failed copy. A request above the 256 MiB of a message fails with `ResourceExhausted`.

**Fix.** A part is acknowledged only with two copies. If the first holder or all copies from it fail, the next worker becomes the first holder, up to three times.
Since a copy is now required, a stalled disk is the last choice instead of none, the copy's timeout grows with its size, and the calls take relays around a cut link.

A part whose stored rows exceed 255 MiB gets 400, and the limit is documented. Accepting it in chunks was not built: it needs state on the worker, and the
coordinator would still hold several copies of those bytes. No shipped importer sends such a part.

**Cost.** With fewer than two live workers, uploads get 503; the import could not be built then either. The file of a failed attempt stays until the job ends.

**Tests.** `SingleFaultTest.RefusesAPartThatOnlyOneWorkerCanStore`, `NodeWithAFullDiskStoresPartsOnTwoOthers` and `CopiesAPartThroughARelay`; `tests/test_import_parts.py`.
