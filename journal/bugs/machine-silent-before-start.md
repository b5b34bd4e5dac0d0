# A job never starts if a machine loses power just before `train`

**Found by** a model acting as an independent tester. The job was sized for three machines, and waited for the third beside two healthy ones.

**Cause.** Every server's first attempt is in sync from the start, so its shards could not commit without it. Only an attempt that had a machine was ever given up.

**Fix.** After 10 s the master gives up a first attempt that it cannot place. The job starts as it would go on after that loss.

**Cost.** A machine that comes later than that gets its replicas by catching up.

**Tests.** `tests/bugs/recovery/machine-silent-before-start.py`, and `simulate --trial lost-before-start`, in which all 16 seeds stood still before.
