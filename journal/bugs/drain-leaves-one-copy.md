# With two replicas, a drained agent leaves before its successor has the shard

**Found by** a model acting as an independent tester, after the fix of [drain-never-moves-two-replicas](drain-never-moves-two-replicas.md). The agent left with 119 s of notice to go. The other server's machine was lost during the copy, and with it the job.

**Cause.** A move ends the old server before the new one exists, and the agent exited as soon as nothing ran. Nor would the master have used a draining machine's disk.

**Fix.** A draining agent stays, within its notice, until the master calls its servers' files spent. A shard that is down may take its server back to that disk. The proofs that a disk needs are the same as before.

**Cost.** A server's machine drains for as long as the copy takes, with any number of replicas, and for its whole notice if a shard stays short of a replica.

**Since then.** The job was still lost if the other replica's machine went just as the move began. A server now [runs on until its disk is proven](../ending-a-server.md).

**Tests.** `tests/bugs/handover/drain-leaves-one-copy.py`, `Recovery.DrainedDiskStandsInUntilItsSuccessorHasTheShard`.
