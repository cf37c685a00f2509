# A restore changed the last digit of `target_recall`

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A `target_recall` with 16 or 17 digits came back from a backup and restore as a neighboring double.

**Cause.** The commands parsed responses and the backup's manifest with `boost::json::parse`, which does not round correctly in Boost 1.81.
The nodes already convert the number's text themselves.

**Fix.** `ParseResponseBody`, which every command uses, converts each fraction with `std::from_chars`. Boost's own precise mode needs 1.83.

**Test.** `ResponseBodyTest.FractionsSurviveParsingAndSerialization`.

**Cost.** Each fraction of a response is converted twice. That was not measured.
