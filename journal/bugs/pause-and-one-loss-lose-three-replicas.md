# Two pauses and one loss lost three replicas

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** Two servers paused for 3 s while the third's machine was lost. The master killed both, and the job failed after five minutes.

**Cause.** A stopped server was ended whatever was left, and the lost machine counted as a replica until its report was overdue.

**Fix.** The first disk stays listed while the set is on hold, and every end of a live server passes `MayEndServer`. See [the rules for ending a server](../ending-a-server.md), which has the cost.

**Tests.** `tests/bugs/replicas/pause-and-one-loss-lose-three-replicas.py`, and `simulate --weather one-loss`.
