# After a power cut, a local cluster refused every later night

**Found by** a model acting as an independent tester, at 317b653. The message said that the store was older than the servers' state, and `--fresh` helped for one night.

**Cause.** The note that a job belongs to this cluster was not synced. Without it the job's replicas stayed, while the store was removed.

**Fix.** The note is synced.

**Cost.** Some syncs for each job on each machine.

**Test.** `tests/bugs/versions/power-cut-blocks-later-nights.py`, which fails without the fix.
