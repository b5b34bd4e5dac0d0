# A job that cannot fit is accepted

**Found by** a model acting as an independent tester. One large machine and two small ones left it starting for ever.

**Cause.** The check let one machine hold any number of servers, took memory and disk apart, and left out the workers.

**Fix.** It applies the bound by which the master [lays servers out](nine-servers-never-placed.md), to both resources together, and counts the workers' memory.

**Cost.** None.

**Tests.** `tests/bugs/placement/uneven-memory-accepted.py`, `OfferTest.ALargeMachineDoesNotMakeUpForSmallOnes`.
