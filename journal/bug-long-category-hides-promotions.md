# A category of long rows hides later promotions

**Found by** an independent model-run test of the recalibration for long rows.

**Symptom.** A `dot` collection of 40,000 unit vectors has 100 similar rows of norm 3.2. After 20 other rows get the norm 3, recall@10 is 0.905 and 0.916, against 0.971 in the control.

**Likely cause.** `HasGainedLongRows` needs 25% more long rows, whatever their direction.

**State.** Open. Two triggers for a recalibration have failed so far, the greatest norm and this count. No third was attempted.

**Test.** `tests/known_bugs/search/long_category_hides_later_promotions.py`, expected to fail.
