# `replay` exited 1 after a rollback past a damaged list of inputs

**Found by** a model, as a lead. The message named the damaged file, and no way on.

**Cause.** `replay` takes the nights from the list of the version that was rolled back.

**Fix.** It still stops, since passing that version over would drop its night. It now exits 2, and says to restore the file or to train the nights again.

**Cost.** None.

**Test.** `tests/bugs/replay/replay-fails-on-damaged-list.py`, which failed before.
