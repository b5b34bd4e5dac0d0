# `health` said "no agent is running" to any other user

**Found by** a model acting as an independent tester.

**Cause.** Every error in opening the agent's lock was read as no agent.

**Fix.** It says that only the agent's user or root can tell. The lock stays private, since whoever can open it can keep an agent from starting.

**Cost.** None.

**Test.** `tests/bugs/reporting/health-denies-live-agent.py`, which fails without the fix.
