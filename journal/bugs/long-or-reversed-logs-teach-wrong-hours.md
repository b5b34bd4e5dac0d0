# Long or reversed logs taught wrong hours

**Found by** a model acting as an independent tester. `fm` scored hours at 0.90 to 1.13 of their true rates after four weeks in order of time, or a week with a file for each host. With the newest rows first, `lr` scored 0.93 to 1.07.

**Cause.** Such input is mixed little or not at all, so [a step holds one hour](one-ordered-day-misses-hours.md).

**Fix.** The counted hours of that entry, which also has their cost. The three cases now score 0.98 to 1.03.

**Test.** `tests/bugs/days/long-or-reversed-logs-teach-wrong-hours.py`.
