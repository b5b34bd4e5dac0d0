# Sorted ratings were clipped to the lowest

**Found by** a model acting as an independent tester. No prediction was above 2 of 5. The work for 0.3.0 had made the gate refuse that model.

**Cause.** The range, mean and deviation came from the survey's sample, which is the start of an archive.

**Fix.** Each step carries its lowest and highest rating to the ledgers, and the master sets the range before anything is scored. Sorted ratings are sampled to their end for the mean and deviation. The RMSE is now 0.499, as unsorted.

**Cost.** A step of ratings has 8 more bytes, in the log too. A sorted archive is read once more.

**Tests.** `tests/bugs/learning/sorted-ratings-clipped.py` and `tests/bugs/learning/rare-ratings-clipped.py`.
