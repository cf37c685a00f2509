# A repeated `--attributes` dropped columns

**Found by** an independent model-run test of the clients.

**Symptom.** `sivf-import --attributes p --attributes q` stored only `q`.

**Cause.** The last value replaced the others, unlike those of `--metadata` and `--endpoint`.

**Fix.** The values accumulate.

**Test.** `test_repeated_attributes_options_accumulate`.
