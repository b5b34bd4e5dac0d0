# Another date made `deep` forget the hours

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** A column of dates, such as the day an ad was made, makes `deep` lose the daily cycle. One night in time order has `hour` from 0 to
23, and `ad_created`, a date in the past months. Noon is 1.0 above midnight in log odds. The job exits 0 and is calibrated as a whole, but it predicts
about 1.5 times the clicks around midnight and 0.75 times those around noon. With the same dates written as words, each hour is within a few percent,
and the loss is 1.5% lower. Nothing says so.

**Cause.** src/data/input/plan/planner.cc, WouldForgetHours, takes any WEEKDAY feature that is no day column for proof of a history of three days or
more. Every column of dates has such a feature. So the night is trained in order, and the network follows the cycle with its biases.

**Fix.** `FindTimeOrder` counts only the weekdays of a date that follows file order, and how often the hours go round. `WouldForgetHours` goes by
those two.

**Cost.** See [true samples](../true-samples.md#the-order-of-a-history).

**Test.** `tests/bugs/days/other-date-column-makes-deep-forget-hours.py`, which fails without the fix.
