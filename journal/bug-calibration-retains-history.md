# A calibration refuses writes by filter, and updates abort it

**Found by** three model-run tests, of edits, of maintenance and of the reports.

**Symptom.** From the 17th update or the 65th delete by filter, each got 429 until the calibration ended, for up to 79 s. A feed of 48 MB of updates aborted every calibration, so default searches stayed exhaustive.

**Cause.** Every open transaction retained the histories since its start, because that is the base index of its output. A calibration has no output but holds a transaction, so folds freed nothing.

**Fix.** A transaction without locks has `publishes_no_rows`. It retains no history, is never aborted for the history, and cannot be a base index. That covers calibrations, and the spills and moves of import records.
The controller sets the flag, because the commands in old logs must keep their outcomes.

**Rejected.** Aborting the transactions that block the limit of writes by filter. Two updates per second would then abort every merge that takes over 16 s, and fail imports. A long rewrite step still delays these writes, as documented.

**Test.** `EditFoldTest.CalibrationRefusesNoWriteByFilter`.
