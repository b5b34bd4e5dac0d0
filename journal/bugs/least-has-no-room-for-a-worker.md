# A job's least had no room for a worker

**Found by** a model acting as an independent tester, by reading the code.

**How it showed.** Each machine had memory for a server or for workers. An urgent job was lent three, and its worker was never placed.

**Cause.** The scheduler added up what three servers left free on three machines.

**Fix.** Memory counts in whole workers on each machine, and a server takes as many as it may displace. A machine without workers counts only for its servers. The same sum now says whether a job can advance after losses.

**Cost.** A job may be thought to need up to two workers' memory more for each server than it does. Then it waits, or suspends another, where both would just have fitted.

**Test.** `tests/bugs/placement/least-has-no-room-for-a-worker.py`, which failed in 3 of 3 runs at 5fde0656.
