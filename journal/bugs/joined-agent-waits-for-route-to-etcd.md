# An agent with `--join` waited for a route to etcd

**Found by** a model acting as an independent tester. It never joined, though it needs no way to the store.

**Cause.** The [wait for the network](agents-boot-before-dns.md) looked only towards etcd.

**Fix.** If no member of etcd has a route, the agent takes its address towards one of `--join`. One that leads to loopback does not count, since that works before the network is up.

**Cost.** None.

**Test.** `tests/bugs/deployment/joined-agent-waits-for-route-to-etcd.py`, which fails without the fix.
