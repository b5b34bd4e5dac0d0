# A resumed job and a drained one waited for each other

**Found by** a model acting as an independent tester, in a run of random faults.

**How it showed.** A suspended job with twins resumed, and never got a master, though there were three machines for each job. The script gets there by losing the machines that were to take the other job's servers.

**Cause.** An agent with the job's replicas could be lent on as soon as it had arrived. But only a master releases such an agent, and the job got none until its other machines had been drained, onto that agent.

**Fix.** A job that gathers keeps every agent with its replicas. The other job's shortage then shows, and [one of the two is suspended](loss-in-a-drain-holds-urgent-job.md).

**Cost.** A job may exceed its `--max-cores` until it has a master. It runs no process until then.

**Test.** `tests/bugs/placement/resumed-job-and-drain-wait-for-each-other.py`, which failed in 2 of 2 runs at 5fde0656, and `SchedulerTest.AJobThatGathersKeepsEveryAgentWithItsReplicas`.
