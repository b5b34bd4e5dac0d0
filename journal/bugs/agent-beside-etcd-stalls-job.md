# `train` asks for more agents, when the master's agent listens on loopback

**Found by** a model acting as an independent tester. The agent beside etcd was given `etcd://localhost`, so no other machine could join it, and nothing said why.

**Cause.** An agent listens on the address from which it reaches the store.

**Fix.** The refusal names that agent and `--host`. `train` also names an agent on loopback among others that are not. The default stays, since a cluster on one machine should open no port to the network.

**Cost.** None.

**Tests.** `tests/bugs/store/agent-beside-etcd-stalls-job.py`.
