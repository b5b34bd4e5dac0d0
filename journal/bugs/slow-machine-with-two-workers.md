# A slow machine with two workers kept them

**Found by** a model acting as an independent tester. The job ran at a ninth of its pace beside a free machine.

**Cause.** Workers were judged one by one. Two slow ones were too many to be singled out, each counted among the peers of the other, and the count of time began anew whenever they changed places.

**Fix.** The workers of one machine that seldom wait count as one laggard, if they are at most half of the tasks. They are compared with the rest, and move together.

**Cost.** None.

**Tests.** `tests/bugs/recovery/slow-machine-with-two-workers.py`, and `Stalls.AllWorkersOfASlowMachineMove` in the simulator.
