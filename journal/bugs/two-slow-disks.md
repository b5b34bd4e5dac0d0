# Two slow disks stopped the job

**Found by** a model acting as an independent tester. Two of four disks took 4 s for each write, with no machine to spare. In the simulator, no step was saved in 200 s.

**Cause.** A server's three replicas share its disk, so each waited 12 s, and the server was replaced as failed, onto the same disk, again and again. Workers also dialled again after 6 s without an answer, and so never saw the commit that their Hello waited for.

**Fix.** A server reports when it last finished a slow write. While it does, it stays if no other machine can take it and a shard lacks two quick replicas. It takes no lead back meanwhile. A primary sends heartbeats between slow commits, and a worker gives a Hello 25 s.

**Cost.** Such a job runs at the pace of those disks.

**Tests.** `tests/bugs/recovery/two-slow-disks.py`, and `Stalls.TwoSlowDisksThatTheirShardsNeedKeepThePromise` in the simulator.

## At 6 s for each write

`two-slower-disks` reached its limit of 70 s in CI at 49b7238e. Checkpoints and the feeding of one joiner were suspected, but fd7d2e81, which has neither, stalls alike. There were two older causes.

- Each commit takes three writes, 18 s. A worker dials again during the first slow one, and its Hello waits for two. After 25 s it dialled once more and lost its place, sometimes repeatedly. Now a primary whose slow commits go on sends heartbeats to a waiting Hello too.
- A disk's first slow write raced the 5 s limit for a hang, and a slow disk that had been idle for 10 s passed for a quick one. Servers then restarted on the same disks. Now a server that a shard needs, and that no other machine can take, gets 10 s for that write, and a disk counts as slow for 30 s.

| Code | Runs | Longest stall | Runs that replaced a server |
| --- | --- | --- | --- |
| fd7d2e81 | 12 | 30 to 54 s | 3 |
| 49b7238e | 20 | 30 to 54 s | 4 |
| Only the master's patience | 20 | 24 s to over 70 s | 0 |
| Only the heartbeats | 20 | 35 to 64 s | 6 |
| Both | 40 | 30 to 42 s, mostly 36 s | 0 |

The load was 100 to 220 on 32 cores. The first guess was that the replacements were the whole cause; the third row refuted it.

**Cost.** With no machine to spare, needed disks that truly hang are given up after 10 s instead of 5 s, unless the agent's trial write succeeds. An early replacement also sometimes ended the stall within 7 s. Two commits, 36 s, still exceed the promised 30 s; that would take one write for all of a server's replicas.
