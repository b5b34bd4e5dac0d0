# A cut-off machine for workers has healthy servers replaced (open)

**Found by** a model acting as an independent tester, in 0ac20524. In 55 s, one server was replaced three times. With two replicas that leaves one live copy each time. The commit before does not have it.

**Cause,** by reading. If no worker reaches any server, one server moves as a trial, in case the servers are at fault. The trial is repeated on further machines.

**Tried and undone.** In a16aab42, the next trial waited five minutes after one in vain. A staged cut of 200 s then had one replacement where it had four. But if the fault was the servers' rack, the job [stood still for five minutes](trial-in-cut-rack-stalls-job.md) for each idle machine in it, which is worse.

**Why the trials stay.** Only servers and masters' machines listen, so nothing else shows whether the workers' machine reaches an idle one. Without a trial, a job whose servers are in a cut rack [stands still for good](lone-worker-never-blames-cut-servers.md). The cure is a port on every agent, which `--ports` and users' firewalls would have to allow for. That was not tried.

**Test.** `tests/bugs/placement/cut-worker-machine-replaces-healthy-servers.py`, expected to fail.
