# A slow resumer reopened a cancelled job

**Found by** a model acting as an independent tester, at 71d9c1c. The job then ran without agents for good.

**Cause.** It reopened the saved state of a later run, before it checked the run.

**Fix.** It commits its ticket, and checks the run after it has read the state. A run that starts later has saved first, so the stale save fails.

**Cost.** One more read when resuming.

**Test.** `tests/bugs/store/stale-resumer-strands-agents.py`, which fails without the fix.
