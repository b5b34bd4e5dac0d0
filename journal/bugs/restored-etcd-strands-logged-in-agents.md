# After a restore of etcd, agents that had logged in never reached it again

**Found by** a model acting as an independent tester, at 317b653. With a password, every request of theirs timed out, and no job ran until they were restarted.

**Cause.** A token of etcd holds the index of the log at which it was made. A restored etcd counts from the start, and holds each request until it reaches that index. It never refuses the token, and only a refusal led to a new login.

**Fix.** After a timeout, one request goes without the token. If etcd answers that, and the token then times out again, the process logs in anew. A slow etcd therefore gets no login for one timeout.

**Cost.** One more request after a timeout.

**Test.** `tests/bugs/store/restored-etcd-strands-logged-in-agents.py`, which fails without the fix.
