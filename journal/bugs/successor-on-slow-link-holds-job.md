# A successor on the same slow link holds the job back again

**Found by** a model acting as a tester. A server behind a slow link hung and was replaced on the same machine, and the job stayed under a tenth of its speed.

**Cause.** The successor was a joiner like any other. Training yielded to it, and then every commit waited for it.

**Fix.** A successor starts on [probation](../probation.md) if its predecessor on that machine was there within the last 30 s, or was about to be.

**Cost.** If the predecessor's process was the slow part, the repair takes 4 to 8 s longer. A new replica on a slow machine of which nothing is known still makes training yield until it has caught up.

**Tests.** `tests/bugs/ailing/successor-on-slow-link-holds-job.py`, and `Probation.ASuccessorOnTheSameMachineCostsNoSpeed`.
