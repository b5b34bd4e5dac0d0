# A failed or cancelled job got no new copies

**Found by** a model acting as an independent tester.

**How it showed.** A job stopped at its deadline. Two of its three machines were lost 20 s apart, beside idle ones, and it could not resume.

**Cause.** Only suspended jobs were watched, and only while the scheduler had work.

**Fix.** `IsDormant` names every job that can go on and has no master. Drains, the watch and the twins all use it.

**Cost.** One agent calls the roll of such a job's machines every 2 s, and reads its state every 10 s, until it is resumed, replaced or forgotten. Twins take disk.

**Test.** `tests/bugs/replicas/stopped-job-is-not-repaired.py`, which failed without the fix.
