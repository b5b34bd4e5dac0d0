# A follower ignored new files

**Found by** a model acting as an independent tester, at 71d9c1c. A file arrived while a job ran. The repeated command followed that job and exited 0, and the file was never trained.

**Cause.** A running job was compared by its options alone.

**Fix.** The input is surveyed and compared first. With other files it is another job, which queues.

**Cost.** A follower lists and samples its input, as a resumer does.

**Test.** `tests/bugs/trained-once/follower-ignores-new-files.py`, which fails without the fix.
