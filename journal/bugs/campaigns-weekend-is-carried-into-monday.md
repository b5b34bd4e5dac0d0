# A campaign's weekend was carried into Monday

**Found by** following a tester's lead. A campaign that was 0.6 higher at every weekend scored 1.46 on Mondays.

**Cause.** The filter that follows a value took each weekend for a lasting change.

**Fix.** What the same weekday had in other weeks, beyond the days around it, is taken out first. Monday scores 1.08.

**Test.** `tests/bugs/levels/campaigns-weekend-is-carried-into-monday.py`.

**Cost.** From the second week on, Saturday's job no longer gives `lr` that campaign's Sunday. A cross with the weekday does.
