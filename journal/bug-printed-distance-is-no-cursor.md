# Paging with a hit that `sivf search` printed skipped rows, or never ended

**Found by** a model-run test of the clients.

**Cause.** The table had 7 digits, and `--search-after` compares float64 values.

**Fix.** The table has the distance's text from the response. Formatting the parsed number would not do, because Boost.JSON may misround its last bits.

**Test.** `test_printed_hit_is_a_cursor`.
