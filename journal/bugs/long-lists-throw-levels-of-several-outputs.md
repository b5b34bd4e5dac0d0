# Long lists threw the levels of several outputs

**Found by** our own test of wide rows. With 1,600 items and six outputs, a Friday scored 0.93 to 1.15.

**Cause.** The probe held one row, so what a job learnt about that row passed for a change of the level.

**Fix.** A probe of under 64 rows counts only by its share of those, and [the jobs' own rows](../chance-and-the-probe.md#a-probe-of-few-rows) make up the rest. Two runs gave 1.00 to 1.07.

**Test.** `tests/bugs/levels/long-lists-throw-levels-of-several-outputs.py`.

**Cost.** With such a probe, a change in the mix of traffic passes for a change of the level.
