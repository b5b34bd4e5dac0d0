# Three lost machines can take a shard with them (open)

**Found by** a model, in [working out the odds](../copysets.md#the-odds) of losing a fifth of a cluster.

**How it shows.** The job waits five minutes for the disks, fails, and publishes nothing.

**Cause.** An acknowledged update is on its shard's replicas, and nowhere else.

**Why it is open.** [No protocol can recover it](../losses-beyond-one-fault.md#a-fifth-of-the-machines). Placement only changes the odds.

**Test.** `tests/bugs/replicas/three-lost-machines-lose-shard.py`, which is expected to fail.
