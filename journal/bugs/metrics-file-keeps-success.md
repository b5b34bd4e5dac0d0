# --metrics-file kept the last night's success

**Found by** a model acting as an independent tester, at 71d9c1c. It was not written after a bad option, a missing Parquet night or a signal in the queue.

**Cause.** It was written only at the end of a request that had been parsed.

**Fix.** The file's name is found first, even in a command that is otherwise not understood, and every way out writes it. A job file that is not TOML cannot give the name.

**Cost.** None.

**Test.** `tests/bugs/reporting/metrics-file-keeps-success.py`, which fails without the fix. `tests/cluster/test_exit_code.py` has other triggers.
