# The search for room gives up beside a placement that works

**Found by** a model, while it wrote a test for [the search's bound](../placement-by-need.md#left). It was shown on the real master with made-up agents, and not on real processes.

**How it showed.** The workers' machine is lost. Some servers' machines could each take a worker, if their two servers moved to new machines. Up to four such machines are cleared in 7 s. Six, with 24 servers on 18 machines, never are. Nor are two that hold both replicas of a shard.

**Cause,** by reading. The search tries subsets of the servers, and so reaches its bound on work. It also plans only one round of moves, which must house every task and leave each shard a replica in place.

**Fix.** [The planner's search](../one-planner.md#the-search) gains one task's room at a time, and repeats.

**Tests.** `src/core/master/many_moves_test.cc`.
