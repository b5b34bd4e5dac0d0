# A run that had waited trained an hour again

**Found by** a model acting as a tester. Under `--accept overlap`, a run that waited for another trained that run's hour a second time.

**Cause.** The run relied on the checks of repeats to refuse a stale choice, and that option lifts them.

**Fix.** Once it has its turn, a job of `--only-new` refuses any file that its parent has had untouched, and the command chooses again.

**Test.** `tests/bugs/growing/waiting-run-trains-hour-again.py`.

**Cost.** None.
