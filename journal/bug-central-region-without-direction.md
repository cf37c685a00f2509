# An ordinary cosine query could scan all lists

**Found by** a [random failure of a test](reproducible-training.md), whose limit was then relaxed.

**Symptom.** One of 200 cosine queries on 10,000 Gaussian rows scanned all rows, for 8.5% of the calibration's samples.

**Cause.** The rows have no common direction, so that of their sample's mean is random. A query near it counted as central.

**Fix.** Under `cosine`, the central region is empty unless the mean's squared norm is four times that which chance explains.

**Cost.** None.

**Tests.** `CentralRegionTest.IsEmptyUnderDotOrWithoutAMeanDirection`. `test_default_settings_reach_target_recall` again permits no scan of all rows.
