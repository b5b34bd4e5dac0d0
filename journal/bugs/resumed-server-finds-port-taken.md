# A resumed job failed since a lost server had taken a port

**Found by** a model acting as a tester of the fixes, at e622a6e. It happened in 4 of 6 runs with one port for each agent.

**Cause.** A server that a shard waits for goes to its disk whatever the room, and a homeless one had been placed there just before.

**Fix.** Ports are kept for the servers that are about to return to their disks. An agent whose master role takes all its ports gets no server.

**Cost.** Agents with all roles and only two ports, which is fewer than the manual asks for, now have their jobs refused. Some such jobs used to run.

**Test.** `tests/bugs/placement/resumed-server-finds-port-taken.py`, which fails without the fix.
