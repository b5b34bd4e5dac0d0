# A local cluster ran out of open files that had passed the check

**Found by** a model, when one more file in the agent failed a test that had none to spare.

**How it showed.** 14 workers and 4 servers were accepted under a limit of 50, and the agent could not start them all.

**Cause.** The check counted one socket for each process, as a master or a server has. An agent has two.

**Fix.** A local cluster's check counts two.

**Test.** `test_as_many_workers_as_the_open_files_allow` now runs under the very limit that the refusal names, and failed without the fix.
