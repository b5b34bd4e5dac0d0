# A column of dates let a tenth of the second night pass

**Found by** a model acting as an independent tester. The users' dates of signing up made the first day look like a history.

**Cause, fix and cost.** As for [the late export](late-export-loosens-volume.md).

**Test.** `tests/bugs/gate/one-day-taken-for-history.py`, which failed before.
