# `--accept-data-loss` in a service definition applied at every start

**Symptom.** A member that restarted during a partition continued alone, and both sides served.

**Cause.** The consent expired only in memory.

**Fix.** When the member first serves, the supervisor creates `accept-data-loss.used`, and ignores the option while that exists. A start without the option removes it.

**Rejected.** A file that the operator creates and the start consumes would have ended the documented option. Expiry at the start of the process would lose the consent
when a member restarts while it waits for its partner.

**Remaining.** An empty directory has no such file, so the option applies once more there. That member has no log with which to continue alone.

**Test.** `test_consent_applies_to_one_start`. **Cost.** A second recovery needs a start without the option, or the removal of the file.
