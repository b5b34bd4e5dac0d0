# A night that is dated too late holds the level

**Found by** a model acting as an independent tester of [the level table](../local-nights.md#wrong-clocks). It is open.

**How it shows.** One night's times are a year late, but still in the past. Clicks then rise by 0.4 in log odds. Four nights later `lr` predicts 0.73 of the next day's clicks, and seven nights later 0.74. With the true times it predicts 0.99. Every job exits 0.

**Cause.** The wrong date passes for the latest day, so the nights after it count as late ones, which do not set the level. A series that paused for a year and then filled its gap has the same rows.

**Release 0.5.0.** The first trial gave 0.97 for it, but it gives 0.75 on this script, with the night 364, 365 or 400 days late. Its code escaped such a night only if the date lay in the future. The first trial's log was not run again, so the difference is not explained.

**Test.** `tests/bugs/days/night-dated-late-holds-level.py` allows an error of 0.12. Four runs gave 0.73 each, and four of its control 0.99.
