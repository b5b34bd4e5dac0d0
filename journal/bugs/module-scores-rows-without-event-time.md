# A module scored rows that lacked its event time

**Found by** a model acting as a tester. With `--event-time dt` naming a folder, Saturday's rows without `dt` scored 29% too low, with no warning.

**Cause.** A module's scorers could leave out a folder of dates, because a scored date is new anyway. Under the table, its weekday has a level.

**Fix.** With `--event-time`, scored rows need every folder that is a feature.

**Test.** `tests/bugs/modules/module-scores-rows-without-event-time.py`.

**Cost.** None.
