# Agents that started before DNS or their network never formed a cluster

**Found by** a model acting as an independent tester, at 317b653. After a power cut they were 3 s early. The job stood still until they were restarted, and `health --ready` exited 0.

**Cause.** An agent without `--host` looked once for its address towards the first member of etcd. If that failed, it advertised its host name for good.

**Fix.** It tries every member, and waits until one has a route.

**Cost.** None.

**Test.** `tests/bugs/deployment/agents-boot-before-dns.py`, which fails without the fix.
