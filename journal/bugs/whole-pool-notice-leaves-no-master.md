# A notice to the whole pool left no master

**Found by** a tester, which is a model.

**How it showed.** All agents got notice. The master's agent counted on the others, which were leaving too, so no last save point was made.

**Cause.** It asked once, before their notices had reached it, and no draining agent ever claimed the master.

**Fix.** An agent that may run the master stays for at least 1.5 s, and then while it knows no successor. It may claim meanwhile. See [the design](../notices.md).

**Test.** `tests/bugs/notices/whole-pool-notice-leaves-no-master.py`, and the simulator's oracle for notices.

**Cost.** While a job runs, such an agent takes at least 1.5 s to drain.
