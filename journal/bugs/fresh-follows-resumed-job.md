# A queued --fresh followed the resumed job

**Found by** a model acting as an independent tester, at 71d9c1c. A retry resumed the old job, and the `--fresh` behind it followed that and exited 0.

**Cause.** `--fresh` was dropped for any run that began after the command.

**Fix.** It is dropped only for a job that is newer than all that the command first saw.

**Cost.** None.

**Test.** `tests/bugs/job-control/fresh-follows-resumed-job.py`, which fails without the fix.
