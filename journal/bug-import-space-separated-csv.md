# A CSV file with spaces as delimiters got default IDs

**Found by** an independent model-run test of the clients.

**Symptom.** With the header `id price`, or `"# id","price"`, the rows got the IDs 0, 1, 2 instead of the file's.

**Cause.** The [first fix](bug-import-savetxt-header.md) looked for a space or `#` only if the raw line began with `#`.

**Fix.** A header of one column with several words, one of them `id`, is refused. The `#` is looked for in the parsed name.

**Test.** `test_header_with_spaces_as_delimiters_is_refused`, `test_quoted_header_of_numpy_savetxt_names_the_id_column`.

**Cost.** A file whose only column is named `product id` must quote that name.
