# A late night sets the level if only its path has a date (open)

**Found by** a model, by reading. Its script gives 0.81 of tomorrow's clicks. The next night mends that.

**Cause.** [A backfill](backfill-takes-level-back.md) is known only by the dates in its rows.

**Options.** Neither was built.

| Option | Why not |
| --- | --- |
| Compare the path's date with the day that expiry keeps | That day is today's if a path had none. After `history.csv` or `export-2027-01-09/`, every night of a catch-up would be a backfill, and the level would stand still without a word. |
| Record the paths' dates, and trust them once they have gone on | It needs a new field in the model. A series that then moves under a folder with a fixed date must not freeze. |

A job that holds both tonight and an old night has the same effect at half the size, 0.90, even with dates: it is calibrated to all of its rows.

**Test.** `tests/bugs/days/late-night-without-dates-sets-level.py`.
