# A paused train printed a later job's report

**Found by** a model acting as an independent tester, at 71d9c1c. It woke after the next night had published, and printed that night's report.

**Cause.** It printed whatever `report.json` was current.

**Fix.** It prints its own version, and exits 1 unless the current model is or descends from that.

**Cost.** If `--keep` has removed its version by then, it exits 1, and a repeat exits 0.

**Test.** `tests/bugs/reporting/paused-train-prints-other-job.py`, which fails without the fix.
