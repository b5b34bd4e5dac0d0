# A cancel made a draining agent leave with its replicas

**Found by** a model acting as an independent tester. The agent exited at the moment of the cancel and copied nothing, so the job could not be resumed.

**Cause.** The master announces the end before the current record shows it. In between, the agent thought that neither the running job nor a stopped one needed its files.

**Fix.** An agent that holds replicas stays until the record shows the end, and then hands them over if the job can be resumed.

**Cost.** None.

**Test.** `tests/bugs/job-control/cancel-ends-drain.py`, which fails without the fix.
