# Workers were replaced before their agent had started them

**Found by** a model acting as an independent tester. Of 400 workers on two cores, the last 60 to 110 were replaced as hung.

**Cause.** Their start was timed from when the agent queued it. The agent competes with the workers that it has started, and needed over 23 s for the queue.

**Fix.** While a worker waits to be started, or its machine has more processes than cores, its start is timed from when a neighbour last got its process or first reported.

**Cost.** On such a machine, a start that hangs is found only after the others are through.

**Tests.** `tests/bugs/recovery/starved-master.py`, and `Stalls.WorkersThatWaitForABusyAgentToStartThemAreLeftAlone` in the simulator.
