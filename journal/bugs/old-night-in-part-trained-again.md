# After 100 jobs, an earlier job's rows were trained twice

**Found by** a model acting as an independent tester, at 71d9c1c. Half of the first job's rows came again in a new file, with exit 0.

**Cause.** The history dropped a night's sample of row hashes after 100 jobs.

**Fix.** It keeps 256 of them for good. That finds a repeat of a few percent of such a night.

**Cost.** 2 KiB for each job in the history's file.

**Test.** `tests/bugs/trained-once/old-night-in-part-trained-again.py`, which fails without the fix.
