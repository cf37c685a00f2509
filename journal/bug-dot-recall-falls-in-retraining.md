# Under `dot`, the recall falls between the steps of a retraining

**Found by** a model-run test of the operator's tools.

**Symptom.** During a retraining of 600,000 × 256 rows with log-normal norms, recall@100 fell from 0.962 to 0.947. From 250 to 60 lists, recall@200 fell to 0.938. Three `l2` and `cosine` datasets stayed at 0.96 or more.

**Cause,** by reading. Until its calibration, a new model has no list summaries, and [its levels](bug-recall-falls-after-training-commit.md) rose only with the list count.

**Fix.** Under `dot`, the provisional levels get four more, once. In one run of each case, no measurement was then below the 0.962 before the retraining.
The same sum turned the level 0, which stands for 12, into a lower one; it now stays.

Summarizing a model before its first commit would replace this estimate, and was not tried.

**Cost.** Those searches accept half of the estimated miss until the calibration. Their time was not measured.

**Test.** `CalibrationPolicyTest.ProvisionalDotLevelsGetHeadroomOnce`.
