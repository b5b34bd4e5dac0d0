# A backup whose syncs take 3 s is never moved

**Found by** a model acting as an independent tester. It stayed a joiner for 330 s, and the job ran at a third of its speed.

**Cause.** Each time that commits waited for the joiner, the master ended the wait with a new epoch, before the joiner was in sync. Only replicas in sync are measured.

**Fix.** The master waits 4 s longer at the second try, and 8 s from the third. The joiner gets in sync, is measured, and moves.

**Cost.** Commits may wait up to 8 s longer for a joiner that keeps coming back.

**Tests.** `tests/bugs/recovery/slow-backup-never-moved.py`.
