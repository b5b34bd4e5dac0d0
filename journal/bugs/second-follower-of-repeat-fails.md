# One of two commands that followed a repeated night exited 1

**Found by** a model acting as an independent tester, before release 0.3.0. A night came again recompressed, and its command was given twice. One said that the folder kept no model of the job.

**Cause.** Only a file in `--out` said that the model held the rows, and the first command removed it.

**Fix.** The job's final status says so too. Each command still checks that the model is whole, and is the one that the job started from.

**Cost.** None.

**Test.** `tests/bugs/trained-once/second-follower-of-repeat-fails.py`, which fails without the fix.
