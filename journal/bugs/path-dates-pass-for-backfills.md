# Dates in paths made backfills of nights in order

**Found by** a model acting as an independent tester. All four were regressions of [a fix](late-night-without-dates-sets-level.md), 4f276e4d.

| Script in `tests/bugs/days` | How it showed | Cause |
| --- | --- | --- |
| `impossible-path-date-fails-job.py` | The master crashed at the export. | `2024_0235` read as 35 February, and a count of days wrapped around. |
| `misread-path-dates-hold-level.py` | 0.79 of tomorrow's clicks | `2024/01-04-2024` read as 4 January, and one file had a much later date. |
| `time-after-year-holds-level.py` | The same | A year, an hour and a minute read as a date. |
| `lagging-source-never-gets-its-level.py` | A partner's rows scored 1.8 times their clicks. | Its logs come a day later, so all of its jobs were backfills. |

**Fix.** That commit was undone. A path's date again only ages the weights. Each script failed with it.

**Cost.** The bug that it had fixed is open again.
