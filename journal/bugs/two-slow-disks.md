# Two slow disks stopped the job

**Found by** a model acting as an independent tester. Two of four disks took 4 s for each write, with no machine to spare. In the simulator, no step was saved in 200 s.

**Cause.** A server's three replicas share its disk, so each waited 12 s, and the server was replaced as failed, onto the same disk, again and again. Workers also dialled again after 6 s without an answer, and so never saw the commit that their Hello waited for.

**Fix.** A server reports when it last finished a slow write. While it does, it stays if no other machine can take it and a shard lacks two quick replicas. It takes no lead back meanwhile. A primary sends heartbeats between slow commits, and a worker gives a Hello 25 s.

**Cost.** Such a job runs at the pace of those disks.

**Tests.** `tests/bugs/recovery/two-slow-disks.py`, and `Stalls.TwoSlowDisksThatTheirShardsNeedKeepThePromise` in the simulator.
