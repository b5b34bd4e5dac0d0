# Two slow disks are replaced unless steps are tiny

**Found by** a model acting as a tester of the fixes, at e622a6e. With steps of 400 KB and 2 to 4 s for each write, both servers went as `disk_failed` in 7 of 9 runs, and tasks stood still for up to 39 s. At 99f2ece it was 79 s. It is now a stated [limit](../../docs/reference/limits.md).

**Cause.** From reading: a commit makes one write for each entry, and the master forgets after 10 s that the disk finishes them.

**Tried.** Nothing. One `pwritev` for each batch may do. The test's disk is slow for each write, and one that is slow for each sync would suffer less.

**Test.** `tests/bugs/recovery/two-slow-disks-and-larger-steps.py`, which passes while the limit is no worse than stated.
