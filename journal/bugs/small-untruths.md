# Three small statements were false

**Found by** earlier testing. `--version` printed 0.1.0, a job's CPU time left out the Parquet reader, and `cancel --discard` said "Discarded" of a job that had published.

**Cause.** The version was not raised, the reader's time was not collected, and `--discard` did not look at the outcome.

**Fix.** The first two were fixed by the work for 0.3.0. `--discard` now says that such a job has already succeeded.

**Cost.** None.

**Test.** `tests/bugs/reporting/small-untruths.py`. At 71d9c1c all three show, and the report has half of the CPU time.
