# An elastic job kept the room that a replica needed

**Found by** [a sweep of the simulator](../seeds-of-release-0.6.0.md#no-room-for-a-second-replica).

**How it showed.** After losses a shard had one replica, and the only room for another was taken by tasks that fitted nowhere else. The job waited instead of shrinking.

**Cause.** The search for room kept room for every task, though tasks cannot leave while a shard is down.

**Fix.** For a shard's second machine, it keeps room only for the job's fewest workers. See [the design](../notices.md).

**Test.** Seeds 8702314, 8000099 and 8000168 failed without it. `simulation_tasks_yield_to_replica_8702314` and `simulation_elastic_tight_room` run them.

**Cost.** The displaced tasks overfill another machine until they have left, which is a known issue of its own.
