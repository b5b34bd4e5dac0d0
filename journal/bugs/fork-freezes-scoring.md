# A fork during a hung poll froze every Python thread

**Found by** a model acting as an independent tester, at 317b653. While the model's web server hung, starting a `multiprocessing` child stopped scoring for as long.

**Cause.** `fork` waits for a refresh to end, so that the child inherits no held lock. Python forks with the GIL.

**Fix.** A hook that Python calls before it forks waits without the GIL, and keeps new refreshes from starting.

**Cost.** The forking thread itself still waits for a load.

**Test.** `tests/bugs/threads-and-forks/fork-freezes-scoring.py`, which fails without the fix.
