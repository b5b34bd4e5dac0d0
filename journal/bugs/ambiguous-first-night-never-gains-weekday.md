# Times like 09/12/2024 18:30 never gained a weekday

**Found by** a model, by reading.

**How it showed.** A series that began on 12 September scored weekends at 0.81, after a week that showed the order of day and month.

**Cause.** The first night gave the column only an hour, and a warm start keeps a column's features.

**Fix.** The first night that fits only one order adds `COL.weekday`. Weekdays are no part of a row's hash, so earlier nights are still recognized.

**Cost.** One more feature in a row. Not measured.

**Test.** `tests/bugs/days/ambiguous-first-night-never-gains-weekday.py`, which failed without the fix.
