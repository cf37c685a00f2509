# A layout per fingerprint

## Problem

With two fingerprints, the coordinator sent every query to every shard, and each worker ranked both models. A retraining in steps keeps two models for most of its duration.
The layout was also rebuilt from all segments at each commit.

## Decision

The coordinator ranks each model once, as the probe rule already did, and sends list IDs. The layout numbers the list intervals of all models consecutively, so the rest of a round is unchanged.
A group has one fingerprint, and a worker receives one request per model. It still compares that fingerprint with each segment's. Results equal those of `routing: "per_segment"`, and are reported as such.

| Option | Verdict |
|---|---|
| Skip shards by the coordinator's ranking, but let the workers route | Each asked worker would rank two models again. |
| One request with the list IDs of several models | Saves a message where a worker holds probed lists of both, but changes the worker's protocol for a temporary state. |
| **One request per worker and model** | Chosen. |

A layout now copies the records of unchanged segments from its predecessor, by the `ManifestDelta`, and creates the single-segment parts of a group only after a failure.
For 20,000 segments on 400 workers, that takes 1.4 to 1.8 ms per commit, and 3.1 to 4.9 ms without a predecessor (the minima of two series of 30, on a loaded machine). It is still linear in the segments.

**Tests.** `SeededSearchTest.AsksOnlyWorkersOfProbedListsUnderTwoModels` and `SegmentLayoutTest`.
