# A night that is dated too late holds the level

**Found by** a model acting as an independent tester of [the level table](../local-nights.md#wrong-clocks).

**How it shows.** One night's times are a year late, but still in the past. Clicks then rise by 0.4 in log odds. Four nights later `lr` predicts 0.73 of the next day's clicks, and seven nights later 0.74. With the true times it predicts 0.99. Every job exits 0.

**Cause.** The wrong date passes for the latest day, so the nights after it count as late ones, which do not set the level. Until the next night comes, a series that has paused for a year has the same rows.

**Release 0.5.0.** The first trial gave 0.97 for it, but it gives 0.75 on this script, with the night 364, 365 or 400 days late. Its code escaped such a night only if the date lay in the future. The first trial's log was not run again, so the difference is not explained.

**Fix.** The next night [leaves a hole where the misdated one belongs](../local-nights.md#a-night-that-leaves-a-hole), and the table moves it there. The script scores 0.99, as its control does.

**A night that leaves no hole,** such as a series' first, still held the level: the ninth day scored 0.75. A second reader would not call that a limit where the night's folder has its true date, since a program can see that the two disagree.

| Option | Verdict |
| --- | --- |
| Believe the path, and move the rows. | A guess: the folder may be named for a project's start, or for its month. |
| Move the night once the next one contradicts it. | A guess too. A folder with a wrong year, followed by a backfill, looks the same. |
| Refuse any difference of three days. | It would refuse folders that are named for the export's day, and a history that is named for its first. |
| Refuse only rows that lie *after* their paths' dates and the series' last day, beyond a gap. | Chosen, as the check `dates`. |

Rows from before their path's date are ordinary, and time zones with late rows reach two dates past it. A series that goes on day by day in a folder of its month is never asked again after its first night. A sample of a long history has gaps between its places, so the gap must be longer than the rest of the span. The refusal names both facts that the user can state: `--day` and `--accept dates`.

**Tests.** `first-night-dated-late-holds-level.py` follows the refusal's advice, and `gate/dates_test.cc` has the layouts that must pass. `tests/bugs/days/night-dated-late-holds-level.py` allows an error of 0.12. `hourly_levels_test.cc` has the orders of jobs that must and must not be moved.
