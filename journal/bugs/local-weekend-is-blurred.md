# A local weekend is blurred when the times are in UTC

**Found by** a model acting as an independent tester of [the level table](../local-nights.md#nights-that-end-at-a-local-midnight).

**How it shows.** The times are in UTC, and weekends begin at California's midnight. If weekends are 0.3 higher in log odds, `lr` scores the local Friday to Monday about 5% off. The script doubles the weekend for a wider margin, and those days then score 1.13, 0.93, 0.88 and 1.04 of their clicks. With local times they score 0.98 to 0.99.

**Cause.** The table adds a weekday's level to an hour's, and its weekdays begin at midnight as the times are read. So it cannot move the weekend's start by eight hours.

**A worse case.** One job of three whole weeks, which ends on a local Sunday, scored the next Friday to Monday at 1.26, 1.05, 0.99 and 1.16. Probably its last eight hours, a Monday in UTC, were taken for a rise. That was not checked. With a weekend of 0.3 the same job was at most 6% off. The script's job ends on a Thursday, so that it shows the blur alone.

**Fix.** The table [finds the hour at which days begin](../local-nights.md#the-day-start), and scorers give the hours in between their local weekday's level. Both jobs now score 0.98 to 1.01.

**Tests.** `tests/bugs/days/local-weekend-is-blurred.py` has both jobs, and allows an error of 0.06. `hourly_levels_test.cc` has every offset, and what must not pass for one.
