# A task tried every machine of a cut rack in turn

- **Found by:** A model acting as an independent tester.
- **How it showed:** Ten idle machines reached the master but no server. A successor spent 9 s on each, and the job stood still for 92 s.
- **Cause:** An `unreachable` verdict marked one machine, and only its agent tried the link.
- **Fix:** When a new link has failed for 6 s, the agents of all machines that are not training try it at once. Successors and planned moves avoid those that have not got through. Preferring a proven machine for the one successor would not do: the rebalancer would move it to the next idle one. A machine that joins a running job tries a link at once, so a rack that was cut from the start costs no stall.
- **Tried:** Marking the idle machines only at the verdict. The successor was then placed before any answer, and 49 of 240 seeds still failed. Those seeds also showed healthy servers blamed by several new workers in the rack, so a worker that has never reached any server no longer counts against one. A successor also avoids the far end of the cut. With two replicas, both ends of a broken link try a third server, and one that misses that too is the one to go.
- **Cost:** One connection from each such machine, at most every 6 s while a new link fails, and one from each machine that joins.
- **Test:** `tests/bugs/placement/cut-rack-takes-task-machine-by-machine.py`, and `simulate --weather lasting --damage cut-rack`.
