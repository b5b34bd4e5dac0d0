# A job that resumed during a drain lost the draining disks

**Found by** a model acting as an independent tester, by reading the code, and again in a run of random faults.

**How it showed.** The three machines of a suspended job got SIGTERM, and six new ones came. The old agents exited 0 with its only copies, and its status said `no copy is at hand`.

**Cause.** An agent hands over only the replicas of jobs that do not run, and the new machines let this one resume. The scheduler never lends a draining agent on. So it stayed with the other job, and left once that had emptied it.

**Fix.** A draining agent that is done with its job joins any other running job whose replicas it holds, and that master moves them. Not resuming during a drain would have missed a job that its command resumes.

**Cost.** The second job's replicas move after the first's, within the same `--drain-seconds`.

**Test.** `tests/bugs/handover/resuming-job-loses-draining-disks.py`, which failed in 4 of 4 runs at 5fde0656.
