# A resized job depends on its save point long after it has loaded

**Found by** a model that tested release 0.6.0, by reading. On real processes, the parts were then removed after a resize, and all servers were killed. The job gave up, though every disk was sound.

**Cause.** A replica wrote its first snapshot only once its log was long. Until then its disk had only a log, on top of the one copy in `--out`. That held for every continuation.

**Fix.** A replica that has loaded a save point writes a snapshot at once. The job opens to its workers only when two replicas of each shard have one.

The first fix waited for every replica in sync. Another model showed that one slow disk then held the whole job, since nothing is judged slow before a job opens. `tests/bugs/saving/slow-disk-holds-resized-job.py` has that case. With `--replicas 2`, such a disk still delays the start.

**Test.** `test_a_resized_job_restarts_without_its_save_point`. The simulator no longer accepts a damaged save point as the reason why an opened job gave up.

**Cost.** A continuation starts later by the time that a server takes to write its replicas once.
