# An agent without a way to etcd could not hand over its replicas

**Found by** a model acting as an independent tester. Its drain copied nothing, and a cancelled job could not be resumed.

**Cause.** The draining agent read and wrote the job's saved state itself, though only master candidates are meant to use the store.

**Fix.** It asks the candidates to choose an heir and to record the move, and uses the store itself only if none of them can. A request to record names the state that it applies to, so one that comes late does nothing.

**Cost.** Two new messages between agents.

**Test.** `tests/bugs/handover/joined-agent-cannot-hand-over.py`, which fails without the fix.
