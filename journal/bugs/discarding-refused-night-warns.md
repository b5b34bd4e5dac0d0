# Discarding a refused night warned of a missing file

**Found by** a model acting as an independent tester. After a night was refused as a repeat, `cancel --discard` said that every machine must see the same output folder.

**Cause.** Since [an earlier fix](discarded-failure-leaves-no-note.md), discarding a failed job writes a note in `--out` if that holds its list of inputs, and warns otherwise. `train` has removed the list of a refused night.

**Fix.** There is no warning for a job whose input was refused. The note is still tried.

**Cost.** Such a job may have no note. A restored store would bring it back to the input that was refused.

**Test.** `tests/bugs/job-control/discarding-refused-night-warns.py`, which failed before.
