# `deep` learnt no weekend from gzipped nights

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** `deep` never learns the weekend's level if each night is one gzip file. Each night is a whole day in UTC, in time order, with a
daily cycle. Weekends are 0.25 higher in log odds. All nights exit 0. The third weekend is predicted at about 0.76 of its clicks, and in a longer run
so was the fourth. The same rows without gzip score within 5%.

**Cause.** PlanParentSample in src/cli/submit/parent_sample.cc chooses its places before the archive has restart points, so all 127 lie in the first 4
MiB of text: the small hours. CalibrateNetwork in src/learn/models/deep/deep_level.cc compares the parent's mean prediction on those rows with the
click rate of the whole night (MissOfParent). So the level seems to rise every night, by more than a weekend does, and the fit of day levels loses the
weekend in that.

**Fix.** The parent's sample is planned after `PlanInput`, through the job's restart points. Among many archives it keeps to the indexed ones.

**Cost.** A pass over up to 32 archives before the job starts: see [true samples](../true-samples.md).

**Test.** `tests/bugs/samples/deep-learns-no-weekend-from-gzip-nights.py`, which fails without the fix.
