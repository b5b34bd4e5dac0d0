# Servers that share a machine never leave it

**Found by** a model acting as an independent tester. After two of five machines rebooted together, four shards kept two copies for good.

**Cause.** Peers [were allowed to share a machine](../peers-on-one-machine.md), and none could then move without leaving a shard one copy.

**Fix.** A server can now be moved while it is one of only two copies.

**Cost.** Its shards wait for the copy.

**Tests.** `tests/bugs/placement/shared-machines-never-left.py`.
