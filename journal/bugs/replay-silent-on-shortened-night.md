# `replay` said nothing of a shortened night whose version was gone

**Found by** a model acting as a tester of [an earlier fix](replay-misses-gone-files.md). A file had been cut to a tenth.

**Cause.** Only a night's version has its number of rows.

**Fix.** Without that version, `replay` says of any changed night that it may have fewer rows.

**Cost.** None.

**Test.** `tests/bugs/replay/replay-silent-on-shortened-night.py`, which failed before.
