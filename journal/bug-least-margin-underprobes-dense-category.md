# The lower least margin puts a small dense category below the target

**Found by** an independent model-run test of the recall fixes. `0695b4c` passes the script.

**Symptom.** On 200,000 rows, queries of a category with 6 to 11% of the rows get 0.983 to 0.986 at a target of 0.99, against 0.994 to 0.996 before. At 0.95 they get
0.946 to 0.961. The mean over all categories meets the target.

**Cause, by reading.** Below 250,000 rows, `FitMargin` had a least margin of 0.5. It was lowered to keep the tests' upper limits on recall once the codes lost fewer neighbors.
A later change, for the same upper limit, removed more of the reserve at a target of 0.99; the figures above precede it. This spends the reserve that protected such categories.

**Fix.** A query that needs 2 to 3 times the mean lists is unlike most of calibration's queries, so its calibrated margin rises to at least 1. That needs
no sample of the category, and applies at any collection size. With 6% of the rows, recall@50 rose from 0.943 (4.5% scanned) to 0.979 (5.1%), and at a target of 0.99 from 0.985 (5.3%)
to 0.997 (5.8%). With 2.5% of 300,000 rows it is 0.965 (2.1%).

**What failed.** Restoring the least margin of 0.5, with a rule for dispersed hits, made `close-copies/l2` of the recall suite scan more than its limit now and then.

**Test.** `ProbeRuleTest.DistrustsALowMarginIfAQueryNeedsFarMoreListsThanTheMean`.
