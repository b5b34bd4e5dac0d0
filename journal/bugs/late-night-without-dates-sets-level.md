# A late night set the level if only its path had a date

**Found by** a model, by reading. Its script gave 0.81 of tomorrow's clicks, until the next night mended that.

**Cause.** [A backfill](backfill-takes-level-back.md) was known only by the dates in its rows.

**Fix.** A series records the date in each job's paths. Where rows have no dates, a job is a backfill if its date lies before the last job's, or before the latest that the series has gone on to. It must be [a sure one](misread-path-dates-hold-level.md), and three more rules keep a misleading path from holding the level:

- A date that did not follow an earlier one, as that of `export-2027-01-09/`, counts for one job only.
- A date that is the same as the last job's makes no backfill. So of a late day in hourly jobs, only the first job is one.
- A date after tomorrow counts as none.

**Cost.** Two more matches of a pattern for each job. Not timed.

**Still open.** A job that holds both tonight and an old night takes the level halfway back, even with dates, since it is calibrated to all of its rows. Its days cannot be told apart in the level sample, which has each row's weekday and not its date. No fix was built for that.

**Tests.** In `tests/bugs/days`, `late-night-without-dates-sets-level.py` and `late-nights-in-a-row-set-level.py` fail without the fix. `late-night-beside-tonight-halves-level.py` is open.
