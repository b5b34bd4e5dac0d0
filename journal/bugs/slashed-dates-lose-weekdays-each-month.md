# Slashed dates lost their weekdays each month

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** With dates such as 09/30/2026, a series loses its weekdays' levels on the first of each month. Each night's rows have one date,
written month first. From 14 to 30 September the series learns that weekends are 0.25 higher in log odds. On 1 October the column silently becomes a
category, and every level is gone. All nights exit 0. The model then predicts 0.8 of Saturday's clicks and 1.2 of Monday's. The column is a date again
from the 13th, but in a longer run the weekend was right again only on the 24th. So such a series is wrong on about three weekends in four. Under
`--timestamp date` the night of 1 October exits 2 instead: "'10/01/2026' is not a time".

**Cause.** src/data/input/schema/schema.cc. A column with one value all night is `untyped`, so each night NewEncodings infers it afresh. FindTimeForm
(column_types.cc) cannot tell day from month in 10/01/2026, though 17 nights have settled that. KeepSeenWeekdays carries neither the type nor
`digits`. LearnDayLevels then fits the same column's stretches with the category's features.

**Fix.** Where a night's dates fit both orders of day and month, the order of earlier nights decides. A night without any date keeps the encoding.
Times whose first night fits both orders still get no weekday later.

**Cost.** None.

**Test.** `tests/bugs/days/slashed-dates-lose-weekdays-each-month.py`, which fails without the fix.
