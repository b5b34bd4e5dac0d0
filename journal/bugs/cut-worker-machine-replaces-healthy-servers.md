# A cut-off machine for workers has healthy servers replaced (open)

**Found by** a model acting as an independent tester, in 0ac20524. In 55 s, one server was replaced three times. With two replicas that leaves one live copy each time. The commit before does not have it.

**Cause,** by reading. If no worker reaches any server, one server moves as a trial, in case the servers are at fault. The trial is repeated on further machines.

**No fix was tried yet.** An agent could try the link from the new machine before any server moves.

**Test.** `tests/bugs/placement/cut-worker-machine-replaces-healthy-servers.py`, expected to fail.
