# A shard under notice asked for its planned size

**Found by** a tester, which is a model.

**How it showed.** A ring of a few megabytes was lost, since no disk had room for the size that it would have at the night's end. By reading, the same held for memory.

**Cause.** Placement never asked for less than the plan.

**Fix.** A shard on fewer than two machines takes room for today's bytes, also after crashes, and moves on once there is more. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-wants-planned-disk.py`, and `Notices.AShardTakesRoomForTodaysSizeAndMovesOnOnceThereIsMore`.

**Cost.** The machine may fill up before another comes.
