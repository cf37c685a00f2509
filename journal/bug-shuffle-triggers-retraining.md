# The first shuffle started a retraining

**Symptom.** A minute after an import of 400,000 × 768 `embedding` rows, and without any write, the collection was retrained and shuffled again. Its four calibrations
measured 90, 146, 128 and 114 lists.

**Cause.** A probe count of 1.5 times the first one counts as drift. After the shuffle, each list lay in one segment instead of three, and the scan lost 1% more of the hits. On this
data, recall rises so slowly with the lists that this 1%, and the error of 512 queries, cost half as many lists again.

**Fix.** A calibration replaces the first one while at most 4% of the rows were added or removed since.

**Test.** `CalibrationPolicyTest.RewriteOfUnchangedRowsShowsNoDrift`.
