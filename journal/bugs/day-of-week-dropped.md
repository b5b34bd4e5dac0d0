# A learnt `day_of_week` was thrown away

**Found by** a model acting as an independent tester. Saturday's calibration fell from 1.02 to 0.77.

**Cause.** A column whose one value replaced last night's was taken to pass with time.

**Fix.** Already fixed by the work for 0.3.0: only dates, rising times and counters pass.

**Cost.** None.

**Tests.** `tests/bugs/columns/day-of-week-dropped.py`.
