# Search arguments raised `ValueError` and `OverflowError`

**Found by** an independent model-run test of the [fix of the arguments' types](bug-python-search-argument-types.md).

**Symptom.** A negative, infinite, huge or NaN `timeout_ms` raised an error of the socket library instead of `InvalidArgumentError`.
`search_batch(k=np.uint8(3))` raised `OverflowError`.

**Cause.** The client derived its socket timeout and batch size from the unchecked values, in their own NumPy type. The first fix had checked only the type.

**Fix.** Both must be finite and positive, and the client computes with a Python float. The socket timeout is capped at the server's limit.

**Test.** `tests/python_client/test_search_arguments.py`.

**Cost.** None.
