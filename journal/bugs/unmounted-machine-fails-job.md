# One machine without the input's mount failed the job

**Found by** a model acting as an independent tester, at 99f2ece. It joined a healthy job before its share was mounted.

**Cause.** A worker failed the job on any lasting error of its input.

**Fix.** A missing or forbidden file ends only that attempt, as a crash.

**Cost.** A file that is really gone fails the job after four attempts, not one. Several unmounted machines can still use those up.

**Test.** `tests/bugs/recovery/unmounted-machine-fails-job.py`, which fails without the fix.
