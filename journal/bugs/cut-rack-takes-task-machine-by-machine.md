# A task tried every machine of a cut rack in turn

- **Found by:** A model acting as an independent tester.
- **How it showed:** Ten idle machines reached the master but no server. A successor spent 9 s on each, and the job stood still for 92 s.
- **Cause:** An `unreachable` verdict marked one machine, and only its agent tried the link.
- **Fix:** If the link had never worked, every idle machine is marked until its agent has reached the server. They all try at once, and planned moves avoid them too. Preferring a proven machine for the one successor would not do: the rebalancer would move it to the next idle one.
- **Cost:** One connection from each idle machine after such a verdict. The successor may start on a crowded machine, and move once more.
- **Test:** `tests/bugs/placement/cut-rack-takes-task-machine-by-machine.py`, and `simulate --weather lasting --damage cut-rack`.
