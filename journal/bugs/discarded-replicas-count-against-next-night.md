# A cancelled night's replicas counted against the next night

**Found by** a model acting as an independent tester. The next night was refused as too large, or waited for good beside empty disks.

**Cause.** An agent measured its free disk once, on joining a job, while the replicas that this job discards were still there. `train` did not add them back either. This showed once a server had to find four times its memory.

**Fix.** Agents offer what each job's replicas take, and `train` counts as free those that its job makes spent. In a job, an agent reports the free disk together with that job's own replicas and the spent ones. It measures again every 10 s, and the figure only grows.

**Cost.** A field in the agents' offer.

**Test.** `tests/bugs/placement/discarded-replicas-count-against-next-night.py`, which fails without the fix. `src/submit/offer_test.cc` checks that other replicas do not count. `tests/bugs/placement/stopped-local-night-counts-against-next.py` shows the same refusal on a local cluster, and also fails without the fix.
