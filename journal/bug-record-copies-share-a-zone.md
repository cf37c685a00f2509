# Both copies of an import's record could share a zone

**Found by** independent model-run tests of storage and of histories (`import_record_copies_share_a_zone.py`, `zone_loss_destroys_import_record.py`).

**Symptom.** After the loss of one of three zones, an open import failed, although its parts were elsewhere.

**Cause.** The holders of a record file were random workers.

**Fix.** `Placement` chooses them, as for segments.

**Test.** `RecordPlacementTest.RecordFilesHaveCopiesInTwoZones`.

**Cost.** None.
