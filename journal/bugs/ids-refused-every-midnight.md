# Ids that last a day were refused at every midnight

**Found by** a model that tried ordinary series. `--accept unseen` helped an hourly series only until the next midnight.

**Cause.** `unseen` knew a column's values as steady, or as new in every job, from the last job alone.

**Fix.** A column's profile counts the jobs that its values have lasted. Once two changes have been published, the next passes if it comes after as many jobs, give or take an eighth. That needs no clock, and serves weekly ids too. [Numbers are excluded](unit-change-passes-when-due.md).

**Cost.** The first two changes are still refused (`tests/bugs/gate/ids-change-at-midnight.py`). In such a column, ids that are respelt just when they were due to change pass. The report gains `age` and `last_lifetime`.

**Undone.** The rule [let a wrong unit pass](listed-prices-change-unit-when-due.md). `--accept unseen:COLUMN` takes its place.
