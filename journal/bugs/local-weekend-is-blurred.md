# A local weekend is blurred when the times are in UTC

**Found by** a model acting as an independent tester of [the level table](../local-nights.md#nights-that-end-at-a-local-midnight). It is open.

**How it shows.** The times are in UTC, and weekends begin at California's midnight. If weekends are 0.3 higher in log odds, `lr` scores the local Friday to Monday about 5% off. The script doubles the weekend for a wider margin, and those days then score 1.13, 0.93, 0.88 and 1.04 of their clicks. With local times they score 0.98 to 0.99.

**Cause.** The table adds a weekday's level to an hour's, and its weekdays begin at midnight as the times are read. So it cannot move the weekend's start by eight hours.

**A worse case.** One job of three whole weeks, which ends on a local Sunday, scored the next Friday to Monday at 1.26, 1.05, 0.99 and 1.16. Probably its last eight hours, a Monday in UTC, were taken for a rise. That was not checked. With a weekend of 0.3 the same job was at most 6% off. The script's job ends on a Thursday, so that it shows the blur alone.

**Test.** `tests/bugs/days/local-weekend-is-blurred.py` allows an error of 0.06. Four runs gave the same figures, as did four of its control.
