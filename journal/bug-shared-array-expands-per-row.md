# An array that many rows share takes memory per row

**Found by** a model-run test of unusual input.

**Symptom.** One update by filter gave 200,000 rows the same 249 country codes. Two copies of the segments then took 761 MiB more, also after a restart, where the manual predicted 3 MiB.

**Cause.** A file stores each distinct array once, but loading expanded it to 8 bytes per element and row.

**Fix.** In each segment, the 256 largest arrays with at least 16 elements and 16 rows stay whole, as keys of a scalar column. A comparison searches each of them once, and adds the rows of those that match. The same rows now take 9 MiB.

**Rejected.** Keeping all arrays whole makes each query search every distinct array before it reads a row. Choosing one form per column fails as soon as some rows have arrays of their own.
Other arrays still take 8 bytes per element, which docs/capacity.md now says.

**Test.** `FilterTest.SharedArraysMatchWithoutBeingExpandedPerRow`.
