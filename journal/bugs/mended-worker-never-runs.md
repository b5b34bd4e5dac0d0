# A mended worker was never trained

**Found by** a model acting as an independent tester, at 71d9c1c. After the gate refused a custom model, each repeat judged the old weights again.

**Cause.** The refused job was resumed at its export.

**Fix.** A refused job is discarded, and `run` starts over.

**Cost.** Mending only the scoring function now trains again too.

**Test.** `tests/bugs/job-control/mended-worker-never-runs.py`, which fails without the fix.
