# A long line of imported names kept a Python worker from joining

**Found by** a model acting as an independent tester, in [the fix for installed packages](two-programs-via-packages.md). No release had it.

**Cause.** The pattern that finds a package's import matched each comma and space in two ways, so a line of n names took 2ⁿ steps.

**Fix.** It matches them in one way.

**Cost.** None.

**Test.** `tests/bugs/modules/long-import-line-hangs-worker.py`.
