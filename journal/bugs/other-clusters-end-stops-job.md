# Another cluster's master dismissed a job's agents

**Found by** a model acting as an independent tester. It had taken the port of the job's dead master, and the job stood still for good.

**Cause.** A master whose job had ended said so to any agent, before it checked whose job the agent was in.

**Fix.** Already fixed by the work for 0.3.0: agents hear of a job's end from their candidates, whose news names its cluster, and they ignore another cluster's (`src/agent/uplinks.cc`).

**Cost.** None.

**Test.** `tests/bugs/store/other-clusters-end-stops-job.py`. A candidate now keeps its first port for as long as it runs, and its master needs a second. So the script starts the other cluster later, gives it exactly the ports that the first one had, and checks that it took them. Against 71d9c1c it failed in 6 runs of 6.
