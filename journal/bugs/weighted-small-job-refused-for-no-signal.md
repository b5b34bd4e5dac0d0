# Small weighted jobs were refused for `no-signal`

**Found by** a model acting as a tester. Six of eight sound jobs with a weight of 100 had a training loss far above a constant's.

**Cause.** `lr` averages its bias over the rows of 100 clicks, and one heavy click passed for those.

**Fix.** The job records what a click weighs, and the bias's horizon counts clicks as rows. None of the eight is refused.

**Test.** `tests/bugs/weights/weighted-small-job-refused-for-no-signal.py`.

**Cost.** None.
