# A step that is read and never committed loses its rows

**Found by** a model acting as an independent tester. A worker passed over a batch whose push was refused. The job exited 0 with 19,000 of 20,000 rows.

**Cause.** Nothing compared a cursor's beginning with the end of the one before.

**Fix.** `Commit` throws unless they are equal, and a primary refuses such a step too. Steps that are already in a log are not checked, so those of earlier releases still load.

**Cost.** A worker with its own parser must commit a step for a split without records. See [own-parser-next-split-refused](own-parser-next-split-refused.md).

**Tests.** `tests/bugs/exactly-once/skipped-step-loses-rows.py`, `SessionTest.ACursorMustBeginWhereTheLastEnded`, `ServerTest.StepMustBeginWhereTheLastEnded`.
