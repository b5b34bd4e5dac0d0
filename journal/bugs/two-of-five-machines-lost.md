# Five servers stand still on three healthy machines

**Found by** a model acting as an independent tester. After two of five machines were lost, the job neither went on nor failed.

**Cause.** In a ring of four or five, every two servers share a shard, so no machine could take a successor.

**Fix.** A server [joins a peer](../peers-on-one-machine.md) when a shard is down to one machine, and moves on when another is free.

**Cost.** Shards with two copies wait while it moves on. The master's state has one more field.

**Tests.** `tests/bugs/recovery/two-of-five-machines-lost.py`, and `simulate --trial small-ring`, in which all 16 seeds stood still before.
