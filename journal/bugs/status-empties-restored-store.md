# status deleted the log of a restored store

**Found by** a model acting as an independent tester, at 71d9c1c. A state folder was swapped for its copy just as `status` ended.

**Cause.** The last SQLite connection to close removes the write-ahead log by its name.

**Fix.** A connection that has written nothing leaves the files alone when it closes.

**Cost.** None.

**Test.** `tests/bugs/store/status-empties-restored-store.py`, which fails without the fix.
