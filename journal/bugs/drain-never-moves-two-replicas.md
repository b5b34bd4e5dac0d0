# With two replicas a drain moves nothing

**Found by** a model acting as an independent tester. Both servers' machines were drained beside four free ones, and left with the only copies.

**Cause.** A draining server moved only if two other replicas were in sync.

**Fix.** It moves once all its other replicas are in sync, or two of them. The servers thus go one after the other.

**Cost.** With two replicas the shard stops, with one copy, while its new replica catches up. That used to happen at the end of the notice.

**Tests.** `tests/bugs/handover/drain-never-moves-two-replicas.py`.
