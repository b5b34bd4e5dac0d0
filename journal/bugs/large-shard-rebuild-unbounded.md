# A large shard with one replica stops the job until it is copied

**Still open.** A model found it in [runs with many lost machines](../mass-preemption.md#the-copy).

**Cause.** A step is acknowledged only once two disks hold it, and a joiner counts only once it has the whole shard.

**Tried.** No fix. Committing on one replica could lose acknowledged steps. A joiner that counts with only the log would need a new proof of recovery.

**Test.** `tests/bugs/waits/large-shard-rebuild-unbounded.py`, which is expected to fail.
