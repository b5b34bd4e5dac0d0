# Machines from the image of a drained disk shared one name

**Found by** a tester (a model).

**How it showed.** After a power cut, a new machine from that image took the name of one with a sound disk. That one was turned away on its return, and the job started over.

**Cause.** A state folder keeps its name on another machine only if it holds replicas. A handover leaves the job's empty folder, which passed for a replica.

**Fix.** Only a server's own folder counts.

**Not tried.** An image that does hold replicas still gives its name to every copy. A second copy exits only while the first runs.

**Tests.** `tests/bugs/witnesses/image-of-drained-machine-evicts-sound-disk.py`, and `AgentDiskTest.AFolderWithoutReplicasKeepsItsNameOnlyInItsPlace`.
