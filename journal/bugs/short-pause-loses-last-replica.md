# A short pause lost the last replica

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** Of two servers, one's machine was lost and the other paused for 3 s. The master killed it, and its disk alone proved nothing.

**Cause.** A stopped server was ended whatever was left.

**Fix.** `MayEndServer` keeps a last replica unless its successor could lead. See [the rules for ending a server](../ending-a-server.md), which has the cost.

**Tests.** `tests/bugs/replicas/short-pause-loses-last-replica.py`, and `simulate --weather one-loss`.
