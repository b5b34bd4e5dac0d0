# One bad disk fails the job

**Found by** a model acting as an independent tester. The master's machine turned read-only, and the job failed beside five sound ones.

**Cause.** That agent always claimed first, and ended the job after five failures.

**Fix.** It gives up its claim and its seat instead, and notes that in the job's record. The job ends when no untried candidate or reserve is left, or eight machines have tried (`Agent::GiveUpMaster`).

**Cost.** A master that crashes by itself fails the job later. The record has a new field.

**Tests.** `tests/bugs/recovery/one-bad-disk-fails-job.py`.
