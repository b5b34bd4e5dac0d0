# A recurring long step is killed every time

**Found by** a model acting as an independent tester. Every 150th step of a custom worker took 10 s, and each was cut off as hung.

**Cause.** To keep one long step from stretching later hangs, an attempt's first steps were remembered apart. But a step that was cut off finishes only as a successor's first, so the ordinary limit never learnt of it.

**Fix.** That is taken back. Every finished step counts towards the limit.

**Cost.** It reopened [long-step-then-hang](long-step-then-hang.md), which has since been fixed in another way.

**Tests.** `tests/bugs/hangs/recurring-long-step-always-killed.py`.
