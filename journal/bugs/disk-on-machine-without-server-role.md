# A needed disk on an agent without the server role stalled the job for ever

**Found by** a tester (a model), who saw it once among random faults.

**How it showed.** After a power cut, two machines with a shard's disks came back with `--roles worker`. Status said that their disks were being read, and nothing moved.

**Cause.** The master starts a server wherever a needed disk lies. The agent ignored the order in silence, so the master neither got the disk nor gave it up.

**Fix.** An agent that holds replicas of the job starts its servers, whatever its roles. The master treats that machine as draining, and moves them away. Giving the disks up would also have ended the stall, but at the cost of sound updates.

**Test.** `tests/bugs/witnesses/disk-on-machine-without-server-role.py`.
