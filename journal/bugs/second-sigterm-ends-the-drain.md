# A second SIGTERM ended the drain

**Found by** a tester, which is a model.

**How it showed.** A preemption handler and the machine's shutdown both signalled the agents, which exited in mid-copy.

**Cause.** A second notice meant "now".

**Fix.** It is ignored. SIGINT still ends an agent at once. See [the design](../notices.md).

**Test.** `tests/bugs/notices/second-sigterm-ends-the-drain.py`.
