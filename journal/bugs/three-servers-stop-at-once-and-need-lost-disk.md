# Three servers that stopped together needed the lost disk

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** All three replicas stopped within 0.1 s, and one machine never returned. The job waited five minutes and failed, beside two whole disks.

**Cause.** On the first exit the master made the other two the in-sync set and forgot the first disk, though they too had stopped.

**Fix.** A shrunken set is on hold, and its former disks stay listed, until every member has reported and the primary could commit. See [the rules for ending a server](../ending-a-server.md), which has the cost.

**Tests.** `tests/bugs/replicas/three-servers-stop-at-once-and-need-lost-disk.py`, and `simulate --weather one-loss`.
