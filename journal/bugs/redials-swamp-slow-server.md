# Workers that dialled a slow server together kept it swamped

**Found by** a model acting as an independent tester, at 99f2ece. With 800 workers and 64 servers sharing 8 cores, the job never took a step, and made 1.28 million dials in 3 minutes.

**Cause.** A worker dialled again after 6 s without a Welcome. Once a server needed longer for all its handshakes, each round added more than it served.

**Fix.** [The Hello's 25 s](two-slow-disks.md).

**Cost.** A server that needs over 15 s for all its handshakes meets the same cliff at the handshake's own limit.

**Test.** `tests/bugs/recovery/redials-swamp-slow-server.py`, which fails without the fix.
