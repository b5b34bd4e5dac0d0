# A draining agent leaves at once if its master dies

**Found by** a model acting as an independent tester. The agent left with a disk that its shard needed, and 110 s of notice.

**Cause.** It exited in order to give up its claim on the master.

**Fix.** It releases the claim and stays. If no other agent could run the master, it starts the next one itself.

**Cost.** None.

**Tests.** `tests/bugs/handover/drain-ends-with-its-master.py`.
