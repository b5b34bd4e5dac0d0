# A hang in a first step stopped the job for ten minutes

- **Found by** a model acting as an independent tester.
- **Showed:** one of four custom workers hung in its first step, with default settings. The others had started in a second, and waited for 601 s.
- **Cause:** a start got the whole `--start-timeout`, whatever the other starts had taken.
- **Fix:** once at least half of the other tasks have started, a start gets twice the longest that was measured, and at least the step timeout. It is cut off only once: its successor gets the whole timeout. The cut blames no machine, and counts as no timeout. A start is measured from its first step with work, since tasks that wait at the bound may never reach their third. An explicit `--start-timeout` switches the rule off.
- **Later:** [starts without a measure, and second hangs](unmeasured-start-hang-costs-ten-minutes.md), are cut off too.
- **Cost:** one honest start that is far slower than the others, such as a compilation with a cold cache, is begun twice.
- **Tests:** `tests/bugs/hangs/start-hang-costs-ten-minutes.py`, and the starts in `tests/sim/cluster/stalls_test.cc`. The simulator's seeds and trials, and `tests/audit/hangs.py`, run with the default timeouts again.
