# A rolled-back night resumed as a success

**Found by** a model acting as an independent tester, at 71d9c1c. A night was interrupted after it had published, and was rolled back. Its command then exited 0 without it.

**Cause.** `train` took the store's word for the result, and the store knows nothing of rollbacks.

**Fix.** `FindResult` reads the job's state from `--out`, and fails if it cannot. A rolled-back job starts over, and exit 0 needs the job's version in the current model's line.

**Cost.** None.

**Test.** `tests/bugs/trained-once/rolled-back-night-resumes-as-success.py`, which fails without the fix.
