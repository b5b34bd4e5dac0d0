# A daily run refused its busy hours

**Found by** a model acting as a tester, in the first cure for growing folders. With a daily cycle and no column of times, the peak hours of every day were refused.

**Cause.** A series of whole days had no record of its hours, so each was held to the day's mean.

**Fix.** Such an objection is dropped if one of the last 24 trained deliveries has that rate.

**Test.** `tests/bugs/growing/daily-run-refuses-its-busy-hours.py`.

**Cost.** Those deliveries are sampled again. If they have been deleted, the peaks still need `--accept click-rate`.
