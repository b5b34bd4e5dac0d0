# `--matrices` refused a new or moved column

**Found by** a model acting as an independent tester. Every later night exited 2.

**Cause.** Any named shape made the job deal its columns anew.

**Fix.** Known columns always keep their matrices, and whatever is not named is the parent's.

**Cost.** None.

**Tests.** `tests/bugs/columns/matrices-refuse-new-column.py`, and `src/submit/warm_start_test.cc`.
