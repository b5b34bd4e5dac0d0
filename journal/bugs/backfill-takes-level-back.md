# A night that was trained late took the level back

**Found by** a model acting as an independent tester, at bb927ef7.

**How it showed.** The third night was trained after the ninth. Clicks had risen by 0.3 in log odds on the fifth day, and the model predicted 0.80 of tomorrow's.

**Cause.** Every job was taken for the latest. Its day also joined the stretches at their end, as two false changes of level.

**Fix.** The planner counts the last stretches whose dates lie after the job's, and records that. Such a *backfill* trains its weights as usual, but its clicks do not count towards the level. Its days join the stretches in the order of their dates, so they still teach the weekdays. The script now gives 1.02.

Dates after tomorrow make no backfill. Otherwise one job from a clock that was a year ahead would freeze the level for that year.

**Cost.** None measured. A backfill is known only by dates, so not with weekdays' names alone. [A young series](young-series-misses-backfill.md) needed a further fix.

**Test.** `tests/bugs/days/backfill-takes-level-back.py`, which fails without the fix.
