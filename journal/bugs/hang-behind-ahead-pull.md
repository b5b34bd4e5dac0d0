# An `ahead` pull hides a hung worker

**Found by** a model acting as an independent tester. The job stood still for as long as was watched.

**Cause.** See [hang-hidden-by-idle-read](hang-hidden-by-idle-read.md).

**Fix.** The same.

**Cost.** None.

**Tests.** `tests/bugs/hangs/hang-behind-ahead-pull.py`.
