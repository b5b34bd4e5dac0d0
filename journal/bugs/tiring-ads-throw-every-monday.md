# Tiring ads threw every Monday

**Found by** a model acting as a tester. Sunday's model scored Monday at 1.23.

**Cause.** The fit had no trend, so a steady fall became the weekdays' effects, and Monday's was the highest.

**Fix.** The level has a trend, whose changes cost three times as much as the level's. The trend is never published. Monday is at 1.04, like the other days.

**Test.** `tests/bugs/levels/tiring-ads-throw-every-monday.py`.

**Cost.** The fit has twice as many unknowns for the days.
