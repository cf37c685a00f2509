# Reproducible training and calibration

## Problem

Training and calibration drew their samples from the node's random generator, so each import of the same rows had another model and other levels. Users could not repeat a result,
and each run of about 80 tests with 228 numeric assertions was a new draw.

## Decision

`DeriveSampleSeed` derives the seed from the current fingerprint and the row count. A retraining has another current model than its predecessor, and a calibration of changed rows has other rows, so both draw afresh.
A constant seed would make `sivf retrain` useless against an unlucky model. The log index or the collection's ID would differ between runs.

The seed alone cannot suffice: each holder sampled the concatenation of its segments, so the sample followed the placement. Now each segment has its own request and seed, and segments without a sampled row are not read.

Audits, `sivf recall` and the sample that divides a retrained model into shards stay random.
