# `sivf-import` rounded whole decimals from 2^64

**Found by** an independent model-run test of the clients.

**Symptom.** A Parquet decimal column that becomes `float` was rounded silently from 2^64, although smaller integers were refused.

**Cause.** `list_values` made such a value a float before the check for rounded integers. A [wider check](bug-import-long-decimals.md) had covered it, but was undone because it refused ordinary fractions.

**Fix.** Every whole decimal reaches the check as an integer.

**Test.** `test_whole_decimal_that_float_would_round_is_refused`.

**Cost.** A decimal column is converted twice.
