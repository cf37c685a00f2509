# `sivf-import` garbled a CSV file in UTF-16

**Found by** an independent model-run test of the clients.

**Symptom.** A big-endian file without a byte order mark was imported with garbled names and values.

**Cause.** Its bytes are valid UTF-8.

**Fix.** A header with NUL bytes is refused.

**Test.** `test_utf16_without_a_byte_order_mark_is_refused`.
