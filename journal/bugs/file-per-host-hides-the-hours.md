# A log for each host hid the hours

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** `lr` learns little of the daily cycle if a night has one log file for each of a few dozen hosts. Each of 37 plain CSV files covers
the whole day in order of time, as a server writes its log. Default settings, no fault, exit 0. The night as a whole is calibrated, but the model
predicts a quarter too few clicks in the best hours, and 40% too many in the worst. So about two thirds of the cycle are not learnt, from 2 million
rows. The same rows in 7 or in 200 such files are within 7% at all times of day, and so are the 37 files with `--step-rows 512`.

**Cause.** src/learn/models/lr/logistic.cc, LogisticBatch::Learn. Centre takes each step's own level out of its gradients, and only a value that all
of the step's rows share gets it back (GroupingPlaces). Here a step holds two to four neighbouring hours. None is shared by all rows, so an hour is
only ever compared with its neighbours. IsGrouped (src/data/input/plan/input_order.cc) passes over columns of time, so nothing is mixed. Default steps
grow with the night, so 12 million rows in 41 files were as bad. 25 to 80 files had it.

**Fix.** Input whose hours go round more than once in file order is now trained in a blurred order (`PlanBlurred`), so each step holds many hours.
That needs no guess whether the rounds are hosts or days, and a week in one file had the same fault.

**Cost.** See [true samples](../true-samples.md#the-order-of-a-history).

**Test.** `tests/bugs/days/file-per-host-hides-the-hours.py`, which fails without the fix.
