# The measured recall shared the loss of the codes

**Found by** an independent model-run test of search (`measured_recall_ignores_quantization_loss.py`).

**How it showed.** `measured_recall` read 0.972 for a true recall@10 of 0.860, on 140,000 × 128 rows.

**Cause.** Above 2^24 components, a check was a quantized search with the query's `k`. It discarded the same rows as the query.
Calibration's truth was quantized too, with a `k` of 200. `POST /recall` was already exact.

**Fix.** A check begins with an exact search of 4 times the query's lists, and at least 2^24 components. The wide quantized search
follows only for farther lists, and the truth is the nearest rows of both. Calibration's truth likewise includes an exact search of
the nearest 2^24 components, which is all of it on a smaller collection.

**Rejected.** One exact search of 16 times the lists. The cost model puts an exact row at 17 quantized ones, so the budget would
allow a seventeenth of the samples, and the miss factor would react that much later. An exact truth over all of calibration's lists would read terabytes at 300M
rows. What remains unseen is a neighbor that lies beyond the exact lists and that the codes discard as well.

**Test.** `RecallCheckTest.ReferenceIsExactAndExhaustiveOrMuchWider`, which does not depend on what the codes lose.

**Cost.** By the cost model, a check on a large collection takes about 5 times the work, so the same budget yields a fifth of the
samples. No format or protocol changes.
