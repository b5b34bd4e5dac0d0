# A finished night deleted the interrupted one

**Found by** a model acting as an independent tester, at 71d9c1c. Repeating `night 1 && night 2` made night 2 start over.

**Cause.** Any exit 0 removed the default state folder.

**Fix.** It is removed only after the folder's own job has succeeded, or by a command that made it and started nothing.

**Cost.** None.

**Test.** `tests/bugs/job-control/finished-night-deletes-interrupted-one.py`, which fails without the fix.
