# An interrupted `forget` filled the disk for good

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** With room for a second copy of the parts, every repeat after a crash failed for lack of space.

**Cause.** Each run wrote copies under a new name, and removed an earlier run's only at its end.

**Fix.** A run first evicts earlier ones: see [forgetting](../forgetting.md#taking-turns). It costs one more swap of each version's file, and only after a crash or a race.

**Test.** `tests/bugs/forgetting/interrupted-forget-fills-disk.py`.
