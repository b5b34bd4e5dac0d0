# A ring without the mount failed the export

**Found by** a tester, which is a model.

**How it showed.** No machine of a ring had mounted `--out`. The job made no save point and failed at its end, beside idle machines that had the mount.

**Cause.** Only leads moved for a missing mount.

**Fix.** If all machines of a shard lack `--out`, one server moves to an untried machine, and the export waits for it.

**Test.** `tests/bugs/saving/unmounted-ring-fails-export.py`.

**Cost.** If storage refuses the whole job, each ring copies a server to up to five idle machines before the job fails.
