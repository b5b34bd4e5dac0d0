# `replay` published a night without the files that had gone

**Found by** a model, by reading the code. With one of a night's three files deleted, `replay` exited 0 and published 3,000 of 3,500 rows.

**Cause.** `replay` trains a night's paths as they are now, and never compared them with what the night had read.

**Fix.** Each file that had rows must still have some at its place, or the same ones at a new place. A night with as many rows as before passes too, since Spark renames the files of a corrected day. Otherwise `replay` exits 2 until it has `--fewer-files JOB`.

A file that is only shorter passes, with both numbers of rows printed. Taking bad rows out of a file is the correction that `replay` is for, and it leaves the same bytes as a cut.

**Cost.** The refusal comes after that night is trained, since a renamed file is known only by its rows. A correction that deletes a file, or both renames files and changes the number of rows, needs the option.

**Test.** `tests/bugs/replay/replay-misses-gone-files.py`, which failed before.
