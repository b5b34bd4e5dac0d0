# A few clicks after midnight ruined the weekdays

**Found by** a model acting as a tester. From the third night on, a Tuesday was scored at 13 to 15 times its clicks.

**Cause.** The late clicks had the night's own weekday and the next date, so the fit took them for that weekday's effect.

**Fix.** A job's thin first or last date stays out of the fit, unless it is a whole, ordinary last day. That replaces the days' votes. All four nights score 0.97 to 0.98.

**Test.** `tests/bugs/levels/clicks-after-midnight-ruin-weekdays.py`.

**Cost.** None.
