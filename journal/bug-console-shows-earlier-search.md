# The console showed an earlier search's hits as the latest result

**Found by** an independent model-run test of the clients.

**Symptom.** A slow response or error replaced the hits of a later search.

**Cause.** The page rendered whichever response arrived last.

**Fix.** Only the latest call of a panel changes it.

**Test.** `test_console_ignores_the_late_response_of_an_earlier_search`.
