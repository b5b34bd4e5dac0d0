# Other threads' reads kept a fork waiting for a load that hung

**Found by** a model acting as a tester of the fixes. A thread scored a local file once a second, and the fork had not ended after 30 s.

**Cause.** [The fork](fork-waits-for-dead-load.md) watched the storage progress of the whole process.

**Fix.** It watches that of the loading thread, which reads all the weights itself.

**Cost.** None.

**Test.** `tests/bugs/threads-and-forks/other-reads-keep-fork-waiting.py`, which fails without the fix.
