# A worker that waited in a pull was replaced as hung after a slow seek

**Found by** a model acting as a tester of the fixes, at e622a6e. The fix of hang-behind-pacing-read caused it.

**Cause.** The time of a healthy seek was kept, and counted once storage had fallen silent at its end.

**Fix.** That time starts again whenever storage gets further.

**Cost.** None.

**Test.** `tests/bugs/hangs/finished-seek-makes-waiting-worker-hung.py`, which fails without the fix.
