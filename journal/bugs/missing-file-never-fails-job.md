# A missing input file never failed a worker that outlived the exception

**Found by** a model acting as a tester of the fixes, at 3aead47. A Python worker with a second thread was replaced as hung without end, and no message named the file. The fix of unmounted-machine-fails-job caused it.

**Cause.** A missing file was only thrown, on the assumption that the process would exit.

**Fix.** The worker reports it as a failure of its attempt, and the master counts a crash with that message.

**Cost.** None.

**Test.** `tests/bugs/remote-storage/missing-file-never-fails-job.py`, which fails without the fix.
