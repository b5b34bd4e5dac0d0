# On a slow disk no new server ever started

**Found by** a model acting as an independent tester, at 99f2ece. With 2 s for each sync, every successor was replaced as silent after 12 s.

**Cause.** Before its first report a server synced each folder above its own, one after another.

**Fix.** Those syncs run side by side.

**Cost.** A thread for each folder, at the start. A single sync of over 12 s still keeps a server from starting.

**Test.** `tests/bugs/recovery/slow-syncs-keep-servers-from-starting.py`, which fails without the fix.
