# An accepted job had a worker that fitted on no machine

**Found by** a model acting as an independent tester. Three of four tasks trained, and the job then waited for good.

**Cause.** `train` divided the sum of all machines' memory by a worker's, while the master counts each machine by itself.

**Fix.** `train` counts each machine by itself too, with the servers wherever they leave room for the most workers.

**Cost.** Such a job is refused. One that fits only with the best placement of its servers is accepted, and [gets that placement](tight-job-never-placed.md).

**Test.** `tests/bugs/placement/accepted-workers-do-not-fit.py`, which fails without the fix.
