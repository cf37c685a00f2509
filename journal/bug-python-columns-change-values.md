# `upsert` changed the values of three kinds of column

**Found by** an independent model-run test of the clients.

**Symptom.** A float32 4.1 in a pandas column of Arrow's dictionary or struct type became 4.0999999. A period in an Arrow table became its ordinal.
Polars and Arrow times lost their nanoseconds.

**Cause.** Each library's conversion to Python values was trusted.

**Fix.** A pandas column of an Arrow type is read through Arrow. Extension types over integers, and times with nanoseconds, are refused.

**Gap.** An independent model-run test of the fix found the same ordinal in a Polars column, and a further one in an Arrow dictionary. Both are refused too.

**Test.** `test_arrow_columns_of_pandas_keep_their_precision` and `test_times_that_would_change_are_refused`.
