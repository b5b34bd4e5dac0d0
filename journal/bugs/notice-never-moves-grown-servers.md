# Grown servers never left machines with notice

**Found by** a tester, which is a model.

**How it showed.** Servers that filled 85% of their machines stayed there until the notice ended, beside idle machines of the same size.

**Cause.** Their peers with notice counted as replicas, so each was a spare, which waits for a quarter more memory.

**Fix.** Such a server is needed. It prefers room for its real size, for which workers move. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-never-moves-grown-servers.py`, and `Notices.AGrownServerHasAWorkerMovedOutOfItsWay`.
