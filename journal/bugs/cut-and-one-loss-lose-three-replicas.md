# A cut and one loss lost three replicas

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** The servers were cut from each other for under 2 s, and one machine was lost. The master ended the other two as unreachable.

**Cause.** `MendLinks` trusted the lost machine's last report.

**Fix.** One of the last two replicas is withdrawn first, and ends only once the other has reported a commit bound. See [the rules for ending a server](../ending-a-server.md), which has the cost.

**Tests.** `tests/bugs/replicas/cut-and-one-loss-lose-three-replicas.py`, and `simulate --weather one-loss`.
