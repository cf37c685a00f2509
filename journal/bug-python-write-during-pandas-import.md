# Python calls raised `AttributeError` while another thread imported pandas

**Found by** a model-run trial deployment, in which it ended the thread of a price feed. pyarrow imports pandas during the first export.

**Cause.** The client took pandas from `sys.modules` and read `NA` and `NaT`. A module is listed there before its code has defined them.

**Fix.** The client tests for the attributes. Its other uses of `sys.modules` already did so, or have a value of that module's type.

**Test.** `test_write_succeeds_while_another_thread_imports_pandas` in `tests/python_client/test_containers.py`.
