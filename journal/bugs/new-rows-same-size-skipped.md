# New rows with an old name, size and time were skipped

**Found by** a model acting as an independent tester, at 71d9c1c. A night of fixed-width rows from an archive with fixed times exited 0 untrained.

**Cause.** Place, size and time were taken for proof, by the store's record and by the model's list of nights.

**Fix.** Both also keep a digest of three blocks of up to 64 local files, or of the start of the first web file. If it differs, the night is trained, and the master compares the rows. A change that misses every sampled block is still unseen.

**Cost.** Up to 192 reads of 4 KiB at submission, and one new field in each record.

**Test.** `tests/bugs/trained-once/new-rows-same-size-skipped.py`, which fails without the fix. `tests/cluster/test_exit_code.py` has other triggers.
