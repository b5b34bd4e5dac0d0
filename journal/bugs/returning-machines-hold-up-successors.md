# Machines that returned one by one held up every successor

- **Found by:** A model acting as an independent tester.
- **How it showed:** Half of the machines were preempted with the master's, and came back 1.7 s apart. Every task stood still for about a minute.
- **Cause:** A new master placed nothing until arrivals paused. It gave up on that after 8 s only if nine tenths of the agents were there. Each return also excused the machines that were still away, as if they were queueing to reach the master. The simulator's few workers did not show that second cause.
- **Fix:** Once a job has opened, the wait ends after 8 s however many agents have come. A restarted agent's arrival excuses nobody. Machines that woke from a pause one by one still did, [until later](waking-machines-hold-up-new-master.md). Ending the excuse after 10 s, plus 20 ms for each machine, passed that test. But it replaced six healthy workers in `Liveness.ANewMasterWaitsForAsLongAsMachinesKeepArriving`, whose slow queue looks the same to the master, and was undone.
- **Cost:** If agents arrive over more than 8 s, the early ones get more work, and the rebalancer moves it later.
- **Test:** `tests/bugs/placement/returning-machines-hold-up-successors.py`, and `simulate --weather lasting --damage staggered-returns` and `Liveness.MachinesThatRebootOneByOneDoNotExcuseThoseStillAway`.
