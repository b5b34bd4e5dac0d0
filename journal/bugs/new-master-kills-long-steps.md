# A new master replaced workers with long steps

**Found by** a model acting as an independent tester, at 99f2ece. At 800 workers with steps of up to 7.5 s, 47 healthy ones were replaced after the master was killed.

**Cause.** The usual length of a step was only in the master's memory.

**Fix.** The saved state holds it.

**Cost.** Two numbers more in the master's state, and one for each attempt's kills.

**Test.** `tests/bugs/hangs/new-master-kills-long-steps.py`, which fails without the fix.
