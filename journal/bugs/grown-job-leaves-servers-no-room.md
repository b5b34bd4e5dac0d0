# A job that had grown left its servers no room

**Found by** a model acting as an independent tester, by reading the code.

**How it showed.** A job with a range of workers never replaced a lost server, beside three spare machines. A second loss stopped it for good, on one copy. A drain for an urgent job never ended either.

**Cause.** New tasks took all the memory of the spare machines, and nothing made one leave for a server.

**Fix.** `Seats` reserves room for each server that is lost, set aside or on a draining machine, where that displaces the fewest tasks. Those leave, down to the job's least. If the shard cannot commit, they could never finish their splits, so they are moved at once.
Keeping room on every machine beforehand was set aside: with large shards, few workers would be left.

**Cost.** While its shards can commit, the server waits until the displaced tasks have finished all splits that they hold. That was about 50 s for a worker that took half a minute over each. Tasks that are moved at once can overfill another machine, as in `leaving-tasks-overfill-memory`.

**Test.** `tests/bugs/placement/grown-job-leaves-servers-no-room.py`, which fails at 5fde0656, and `Seats.TasksBeyondTheLeastMakeRoomForServersThatAreLostOrDrained`.
