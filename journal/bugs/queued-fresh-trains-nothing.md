# A queued --fresh exited 0 without training

**Found by** a model acting as an independent tester, before release 0.3.0. It waited behind another job for the same `--out`. When that job started, it said that the model held its files, and that job then replaced the model.

**Cause.** The command dropped `--fresh` for any newer running job with its `--out`, and was then answered from the old model.

**Fix.** It drops `--fresh` only to follow the same job. Otherwise it waits for its turn.

**Cost.** None.

**Test.** `tests/bugs/job-control/queued-fresh-trains-nothing.py`, which fails without the fix.
