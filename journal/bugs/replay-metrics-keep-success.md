# A failed replay left exit code 0 in --metrics-file

**Found by** a model acting as an independent tester, before release 0.3.0. The model was rolled back during a replay, which exited 1.

**Cause.** Only the nights' commands wrote the file.

**Fix.** `replay` writes it, at bad usage and signals too. A night's command writes it only if it fails.

**Cost.** None.

**Test.** `tests/bugs/replay/replay-metrics-keep-success.py`, which fails without the fix.
