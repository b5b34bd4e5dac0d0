# A job that just fits is never placed

**Found by** the model that wrote the check of workers' room, as a gap in it, and shown by a model acting as an independent tester. A job was accepted, and one of its two workers waited for ever for memory.

**Cause.** Submission counted the workers that fit beside the best placement of the servers. The master placed the servers without a thought for the workers.

**Fix.** Where the servers' places may decide whether the workers fit, the master lays them out all at once: evenly if that is enough, and otherwise by the same search that submission uses (`PackForMostWorkers`).

**Cost.** Such a layout ignores the machines' measured speeds. It is made only at the start: after a loss, no server moves to make room for a worker.

**Tests.** `tests/bugs/placement/tight-job-never-placed.py`, `tests/bugs/placement/server-takes-workers-room.py`, `Placement.ServersLeaveRoomForTheWorkersWhereverThatIsPossible`.
