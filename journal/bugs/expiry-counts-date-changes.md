# Expiry counted changes of the date

**Found by** a model acting as an independent tester. Jobs that alternated between two dates dropped a weight after two days.

**Cause.** Any other date aged the weights, an earlier one too.

**Fix.** A model records the latest date of its series, and only a later one ages it.

**Cost.** A path with a date in the future stops expiry until that date.

**Tests.** `tests/bugs/learning/expiry-counts-date-changes.py`, and `src/submit/warm_start_test.cc`.
