# A pair without the mount was moved for ever

**Found by** a tester, which is a model. [The cure for a ring](unmounted-ring-fails-export.md) had brought it.

**How it showed.** With `--replicas 2`, a server was replaced 84 times in 90 s, and the job never ended.

**Cause.** One of two replicas is withdrawn before it ends. A move that is planned alone forgets its destination meanwhile, so the successor went back to its own disk. The limit on tries counted machines, and so was never reached.

**Fix.** The move is a group, which keeps its destination. The limit counts attempts.

**Test.** `tests/bugs/saving/unmounted-pair-is-moved-for-ever.py`.
