# `sivf recall` made searches fail

**Found by** the [run on 80 workers](maintenance-beside-searches.md). During the 33 s of a measurement on 60M × 768 rows, beside 3,500 searches per second, 40,000 of those were refused, and a few filtered ones timed out.

**Cause.** Its brute-force scans ran on the query threads of all workers, in steps of seconds.

**Fix.** They run on the background threads from 100,000 rows, as a calibration's do. In the same phase of the same retraining, 3,128 searches were then refused, while the workers also built segments. With one model left, none was.

**Cost.** The measurement took 68 s instead of 33.

**Test.** `LongMeasurementTest.BruteForceScansRunOnTheBackgroundThreads`.
