# A damaged parent pushes out the last sound version

**Found by** a model that tried to break 9b345686. Under `--keep 1`, a base was damaged while a job trained. The job published a whole version, kept its damaged parent, and removed the chain's spare, so `rollback` found nothing.

**Cause.** A spare was kept only while two kept versions were of one chain. Whether a version is sound is judged by its files' sizes there.

**Fix.** The spare also stays while the oldest kept version is a delta. That needs no reading of files.

**Cost.** The spare stays for one more job.

**Tests.** `tests/bugs/deltas/damaged-parent-pushes-out-sound-version.py`. `EveryKeptChainHasAVersionBeforeIt` and the week in `test_versions.py` now expect that spare. A second reader has [checked both](../changed-tests.md).
