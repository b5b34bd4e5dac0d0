# A cut-off machine for workers has a healthy server replaced (open)

**Found by** a model acting as an independent tester, in 0ac20524. In 55 s, one server was replaced three times. With two replicas that leaves one live copy each time. The commit before does not have it.

**Cause.** If no worker reaches any server, one server moves as a trial, in case the servers are at fault. The trial was repeated on every further machine.

**Fixed in part.** If only one machine misses the servers and the trial does not help, the next comes after five minutes. The script now shows one replacement, and a staged cut of 200 s has one where it had four. The price: if the fault is the servers' rack after all, and the first trial stays in that rack, the job waits five minutes for the second.

**Why the first trial stays.** Only servers and masters' machines listen, so nothing else shows whether the workers' machine reaches an idle one. Without the trial, a job whose servers are in a cut rack [stands still for good](lone-worker-never-blames-cut-servers.md), which is worse. The cure is a port on every agent, which `--ports` and users' firewalls would have to allow for. That was not tried.

**Test.** `tests/bugs/placement/cut-worker-machine-replaces-healthy-servers.py`, expected to fail. `Placement.TheOnlyWorkersMachineHasFewServersMovedIfItReachesNone` covers the repeats.
