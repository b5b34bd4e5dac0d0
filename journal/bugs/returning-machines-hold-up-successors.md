# Machines that returned one by one held up every successor

- **Found by:** A model acting as an independent tester.
- **How it showed:** Half of the machines were preempted with the master's, and came back 1.7 s apart. Every task stood still for about a minute.
- **Cause:** A new master placed nothing until arrivals paused. It gave up on that after 8 s only if nine tenths of the agents were there.
- **Fix:** Once a job has opened, the wait ends after 8 s however many agents have come.
- **Cost:** If agents arrive over more than 8 s, the early ones get more work, and the rebalancer moves it later.
- **Test:** `tests/bugs/placement/returning-machines-hold-up-successors.py`, and `simulate --weather lasting --damage staggered-returns`.
