# Three lost machines can take a shard with them

**Found by** a model, in [working out the odds](../copysets.md#the-odds) of losing a fifth of a cluster.

**How it shows.** The job waits five minutes for the disks, fails, and publishes nothing.

**Cause.** An acknowledged update is on its shard's replicas, and nowhere else.

**Fix.** [No protocol can recover it](../losses-beyond-one-fault.md#a-fifth-of-the-machines). The job fails, and a [continuation](../continuations.md) trains the night again.

**Test.** `tests/bugs/replicas/three-lost-machines-lose-shard.py`. Its worker is custom, so it gives `--give-up-after`.
