# Reproducible training and calibration

## Problem

Training and calibration drew their samples from the node's random generator, so each import of the same rows had another model and other levels. Users could not repeat a result,
and each run of about 80 tests with 228 numeric assertions was a new draw.

## Decision

`DeriveSampleSeed` derives the seed from the current fingerprint and the row count. A retraining has another current model than its predecessor, and a calibration of changed rows has other rows, so both draw afresh.
A constant seed would make `sivf retrain` useless against an unlucky model. The log index or the collection's ID would differ between runs.

The seed alone cannot suffice: each holder sampled the concatenation of its segments, so the sample followed the placement. Now each segment has its own request and seed, and segments without a sampled row are not read.

Audits, `sivf recall` and the sample that divides a retrained model into shards stay random.

The tests' own rows also depended on the processor, through a BLAS product and an unstable sort. They no longer do.

## The failures that prompted it

| Failure | Cause | Outcome |
|---|---|---|
| One of 200 cosine queries on 10,000 Gaussian rows scanned all rows | The central region is measured on 320 sampled rows. In 8.5% of 5,000 such samples, computed with NumPy, it contains a query, and at that size a central query scans all lists. | Nothing promised otherwise. The test allows four such queries under `cosine`, and now bounds the mean. |
| Searches under `dot` scanned 28 lists at a `default_nprobe` of 10 | By reading; it did not recur. That class calibrates to 4 or 5. A level below 4 counts as unreliable and starts at 12, while `default_nprobe` is that of level 0. | The test is unchanged, and its level is now always 5. **The step remains:** it costs only time, and smoothing it would lower either recall or speed elsewhere. |
| `catalog/cosine` scanned over 85% for profiles | Their level is fitted on 48 and 96 queries, and varied from 58 to 63. | The test is unchanged, and its level is now always 59. |

## Evidence

A pytest plugin logged both sides of each numeric assertion in the 83 tests of recall, lists and scanned rows. The machine's load average was 70 to 300.

| Runs | Result |
|---|---|
| Release, five times, two of them with AVX2 in the nodes and in NumPy | All passed. With equal rows, only the tests below differed, and one filtered scanned share: 0.595 and 0.597, with a limit of 0.7. |
| ASan and TSan, once each, 67 tests | All passed, with the values of the release run, except for the tests below. |

| Tests that remain random | Runs | Least recall | Limit |
|---|---|---|---|
| Four on a model that an earlier release has trained | 24 each | 0.964; the mean is at least 4.1 standard deviations above the limit | 0.95 |
| The recall endpoint on sampled rows, two metrics | 8 each | 0.964; once 0.958 in the runs above | 0.94 |
| New views after a minute of audits, 320,000 rows, two clusters on two cores | 8 | 0.959; the level rose within 29 s | 0.94 |

A change of training, of the codes or of a generator draws all of these tests anew, once. The first two failures above then have a chance of some percent, but they repeat.
