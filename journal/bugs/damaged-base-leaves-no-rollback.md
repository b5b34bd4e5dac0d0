# One damaged base left no version to roll back to

**Found by** the model that [audited serving](../audit-of-serving.md), and left open as a limit.

**How it showed.** In a series' first chain, or under a `--keep` below 4, one flipped bit in the base spoilt every kept version. `rollback` said that it kept none that is whole. Release 0.4.0 had no deltas, and always had one.

**Cause.** The version before the chain was kept only from `--keep 4`, and nothing made sure that there was one.

**Fix** (`chains.h`). A job may extend a chain only if the folder has an earlier version outside it, with all of its files. That is decided at submission, and again before publishing, which also covers a job that 0.4.0 began. Cleaning keeps such a version for the oldest kept chain too, so there is still one after a rollback into that chain. `--keep 0` never had a version to roll back to, and needs none.

**Cost.** A series' second version is whole. A `--keep` of 1 to 3 may hold two chains, and a higher one three for a few jobs. A rollback past a damaged base may still go back up to 24 jobs, which `replay` trains again.

**Tests.** `tests/bugs/deltas/damaged-base-leaves-no-rollback.py`, and `DeltasTest.EveryKeptChainHasAVersionBeforeIt`.
