# `sivf-import` took another column for the vectors beside a tensor column

**Found by** an independent model-run test of the clients.

**Symptom.** With Arrow's `fixed_shape_tensor` for the embeddings and a list `bbox`, the boxes were imported as vectors.

**Cause.** Only plain lists counted as candidates, so the ambiguity was not seen.

**Fix.** Extension types and views over lists of numbers count, and are refused with their type.

**Test.** `test_tensor_column_makes_the_vector_column_ambiguous`.
