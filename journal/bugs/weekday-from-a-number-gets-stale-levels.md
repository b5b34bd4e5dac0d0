# A weekday from a number got stale levels

**Found by** a model acting as a tester. A module that worked the weekday out from a Unix time scored some days at 1.34.

**Cause.** The probe measures what a model makes of a weekday by swapping that feature, which leaves raw numbers as they are.

**Fix.** `--event-time` is refused for a module with `Numbers` or a `Vector`. [The journal](../module-levels.md#raw-numbers-were-taken-out) has the other options.

**Test.** `tests/bugs/modules/weekday-from-a-number-gets-stale-levels.py`, and `tests/cluster/test_module_levels.py`.

**Cost.** Such a module has no levels, as in every earlier release. That is an open bug, `module-with-numbers-scores-monday-as-sunday`.
