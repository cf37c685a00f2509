# Intact files were reported corrupt after EMFILE

**Found by** an independent model-run test, as a lead.

**Symptom.** A scrub that could not open a file unloaded the intact segment.

**Cause.** Every error of a verification counted as corruption. Ignoring all `UNAVAILABLE` errors instead would have kept files with read errors.

**Fix.** File errors mark a lack of descriptors or memory. Such an error changes nothing, and the verification is repeated.

**Test.** `FileIdentityTest.SegmentStaysServedWhileFileDescriptorsAreExhausted`.

**Cost.** None.
