# replay doubled the rows of a growing inbox

**Found by** a model acting as a tester of the fixes, at e622a6e. It published 6,000 rows for 5,000, with exit code 0.

**Cause.** A fix took every file that a later night had added to a shared folder for a late one.

**Fix.** [That fix](replay-refuses-file-late-by-one-night.md) is undone.

**Cost.** Its bug is open again.

**Test.** `tests/bugs/replay/replay-doubles-growing-inbox.py`, which fails without the fix.
