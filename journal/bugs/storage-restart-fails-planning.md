# A restart of storage failed `train` while it planned

**Found by** a model acting as an independent tester, at 317b653. The server had answered, and then closed connections for 10 s. `train` exited 1 after 5 s.

**Cause.** A read got the 4 s that are meant for a wrong address unless that very request had been answered.

**Fix.** A host that has answered a command within a minute gets the full minute.

**Cost.** A command whose storage goes away for good fails after a minute, not 4 s.

**Test.** `tests/bugs/remote-storage/storage-restart-fails-planning.py`, which fails without the fix.
