# Large input was compared across a change of columns for only 8 jobs

**Found by** a model, by reading the code. Nine jobs after a column was added, a night of 280 MB had half of the rows of the night before the change, and was trained.

**Cause.** To save time, input of over 256 MiB was no longer read in the earlier way.

**Fix.** That exception is gone. Only `--accept uncompared` ends the comparison before 100 jobs have followed, when the old night's sample is thinned.

**Cost.** The submitting machine reads each large night once more, for 100 jobs and not 8. Not measured.

**Test.** `tests/bugs/trained-once/large-input-forgets-column-change.py`, which failed before.
