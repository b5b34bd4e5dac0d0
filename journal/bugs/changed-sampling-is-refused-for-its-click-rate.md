# A change of sampling was refused for its click rate

**Found by** a model acting as a tester. A series that kept more of its unclicked rows, with right weights, was refused on every later night.

**Cause.** The early check compared the sample's unweighted rate with the nights' weighted ones.

**Fix.** That check now leaves weighted, hourly and `--only-new` jobs to their exact totals, in which [rows count by their worth](../levels-weights-and-order.md#the-worth-of-a-row).

**Test.** `tests/bugs/weights/changed-sampling-is-refused-for-its-click-rate.py`.

**Cost.** Such a job with a grossly wrong click rate is refused after training, and not before.
