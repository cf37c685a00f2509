# A row could change between its verification and its use

**Found by** the review in [unreadable-pages.md](unreadable-pages.md), and reproduced by `k09_row_changes_after_its_verification.py`.

**Symptom.** While another process toggled a bit of a mapped row, a few gets and a search returned wrong values with status 200.

**Cause.** Rows, IDs, the ID index and the section table were verified in the mapping, and read from it again.

**Fix.** Each is copied first. The copy is verified and used.

**Test.** `RecordIntegrityTest.RowThatChangesAfterItsVerificationIsNotUsed`.

**Cost.** One copy per row that is read. It was not measured.
