# A large shard with one replica stops the job until it is copied

**Still open.** A model found it in [runs with many lost machines](../mass-preemption.md#the-copy).

**Cause.** A step is acknowledged only once two disks hold it, and a joiner counts only once it has the whole shard.

**Tried.** One needless copy is gone. A lone primary feeds one of two joiners first, but on a slow link it fed both: it sent each 16 MiB before it judged their speeds, and took half a second without a finished piece for a pause.
The window now follows the link, and arriving bytes count. `LonePrimaryTest.ItFeedsOneJoinerFirstEvenIfAWindowWouldHoldTheShard` tests that.

The script's 49 MB of random floats need 49 s of its link, so no saving can bring it under 30 s. Committing on one replica could lose acknowledged steps. So could a joiner that counts with only the log: without the primary's weights, that log restores nothing.

**Test.** `tests/bugs/waits/large-shard-rebuild-unbounded.py`, which is expected to fail.
