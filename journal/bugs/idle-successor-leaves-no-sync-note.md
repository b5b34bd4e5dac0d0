# A successor that had synced nothing left no sync note

**Found by** a model acting as an independent tester, at ca09daa0. With two replicas, a server was killed in a long step, and its successor was in sync at once. Then the other machine was lost, and the successor killed. Its disk was whole, yet the job waited for the lost one.

**Cause.** A note was written only after an append. It still named the first attempt, or was blank after a snapshot, so the master could not use it.

**Fix.** A backup takes the note over when its log has been matched with a primary's, before its first acknowledgement. Doing so on loading would erase a note that a third attempt may need. The master still trusts only the note of an attempt that was in sync.

**Cost.** None known.

**Tests.** `tests/bugs/replicas/idle-successor-leaves-no-sync-note.py`, and `ServerTest.ASuccessorTakesOverTheSyncNoteOnceItFollowsAPrimary`.
