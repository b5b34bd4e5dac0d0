# Under overload one replica takes all snapshots

**Found by** a model acting as an independent tester. Another replica's log grew to 15 times its snapshot in 10 s.

**Cause.** Large log writes outran the snapshot, so its replica was due again as it finished, and took the server's one turn again.

**Fix.** The log waits while it is ahead of the snapshot's pace. A replica whose log is half as long again as it should be does not wait for its turn.

**Cost.** Training that outruns the disk slows during a snapshot.

**Tests.** `tests/bugs/replicas/snapshot-starved.py`.
