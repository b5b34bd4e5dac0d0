# A late night sets the level if only its path has a date

**Found by** a model, by reading. Its script gives 0.81 of tomorrow's clicks. The next night mends that.

**Cause.** [A backfill](backfill-takes-level-back.md) is known only by the dates in its rows.

**Tried twice, and undone.** In 4f276e4d a series recorded the date in each job's paths, and an earlier one made a backfill. The script then gave 0.99. But a model acting as a tester found [four regressions](path-dates-pass-for-backfills.md), two of them after 1dc870d2 had narrowed the rule. Those spoil every night, and this bug only one.

A job that holds both tonight and an old night has the same effect at half the size, even with dates: it is calibrated to all of its rows. No fix was built for that, since the level sample has each row's weekday and not its date.

**Fixed** by [the level table](../level-table.md). A file or folder whose whole name is a date now gives its rows their day, and `--day` does for other layouts.

**Tests.** `late-night-without-dates-sets-level.py` and `late-night-beside-tonight-halves-level.py`, in `tests/bugs/days`.
