# One path that read as a future date ended expiry for good

**Found by** a model acting as an independent tester. After a file named `run-20871105331.csv`, no weight expired again.

**Cause.** A model kept the highest date of all its jobs, and weights age only when that rises.

**Fix.** A date over a week in the future gives way to another in the same path. A model forgets its date if that is over a week after both today and the new job's.

**Cost.** None. A backfill that follows an undated job still ages nothing until its dates pass that job's day.

**Tests.** `tests/bugs/learning/stray-date-ends-expiry.py`.
