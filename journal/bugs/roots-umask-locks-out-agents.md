# Root's files locked the agents out

**Found by** a model acting as an independent tester, at 99f2ece. Under umask 027, root's night failed after training, and after root's rollback no other user could read the model.

**Cause.** Only the folders that root made took the owner of the folder around them.

**Fix.** Files do too.

**Cost.** None.

**Test.** `tests/bugs/security/roots-umask-locks-out-agents.py`, which fails without the fix.
