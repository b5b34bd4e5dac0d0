# A catch-up job counted the weekend twice

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** With a weekday's name and a weekend flag, a job of three days adds the weekend's level twice. The logs have `weekday` (Mon to Sun)
and `weekend` (True or False). Weekends are 0.25 higher in log odds, and after 16 nights every day scores within 4%. Two nights are missed, so
Wednesday to Friday go into one job. It exits 0, and its model predicts about 1.2 times Saturday's clicks. The next single night mends it.

**Cause.** src/learn/calibration/day_levels.cc, LearnDayLevels, fits only tonight's day columns, and starts from the whole changes of level. With
three names, `weekday` is no day column, so `weekend` now gets the whole effect. But `weekday` keeps its old levels, and AddDayLevels adds both.

**Fix.** `LearnDayLevels` fits every column that the stretches know, in one order.

**Cost.** None measured.

**Test.** `tests/bugs/days/weekend-counted-twice-after-catch-up.py`, which fails without the fix.
