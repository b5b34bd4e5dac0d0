# The chart's `date` mangled `%3D` in the data's URL

**Found by** a model acting as an independent tester.

**Cause.** `nightly.data` is a format of date(1), which reads `%3D` as a date of width 3.

**Fix.** The CronJob doubles the `%` of an escape such as `%3D` or `%20` first. One that the user has doubled stays as it is.

**Cost.** A format's field can no longer have such a width.

**Test.** `tests/bugs/deployment/chart-mangles-percent-in-url.py`, which fails without the fix.
