# A power cut brought back the last success in `--metrics-file`

**Found by** a model acting as an independent tester, at 317b653. After a failed night and a cut within seconds, the file said exit code 0.

**Cause.** It was renamed into place without a sync.

**Fix.** It is written like a model's small files, which are synced with their folder.

**Cost.** None.

**Test.** `tests/bugs/reporting/power-cut-revives-old-metrics.py`, which fails without the fix.
