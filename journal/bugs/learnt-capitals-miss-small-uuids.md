# UUIDs that were learnt in capitals scored as unseen in small letters

**Found by** a model acting as an independent tester.

**How it showed.** `predict` exited 0 with every score wrong. The opposite change was refused.

**Cause.** Only UUIDs in small letters were noted.

**Fix.** Capitals are noted too, and checked in the same way, in files and in memory.

**Test.** `tests/bugs/spelling/learnt-capitals-miss-small-uuids.py`, which failed without the fix.
