# Losses that take more than one fault

The promise covers the crash of any single server. Three recorded losses need more, and none has a safe fix.
Each has a script in `tests/bugs/replicas` that is expected to fail: `three-lost-machines-lose-shard.py`, `lone-disk-never-goes-on.py` and `two-rolled-back-disks-lose-updates.py`.

## A fifth of the machines

An update is on three disks when it is acknowledged. If those three machines never return, no protocol can recover it.
Placement only changes the odds that some shard is hit, and [small rings](copysets.md#the-odds) have taken them from 48% to 23% for 100 servers.
Disjoint groups of three have the fewest fatal sets that any placement on all the machines can have, and ours are that, apart from the one or two servers left over.

| Option | Why not |
| --- | --- |
| Go on without the shard's updates | The model would lack acknowledged updates, with exit code 0. |
| Train the shard's part again | Its gradients came from the other shards' earlier weights, which are gone. Starting over is the exact form of this, and `--fresh` does it. |
| More replicas by default | Every job would pay a third more disk, memory and traffic, and four machines can go too. `--replicas` and `--domain` give that choice. |

The job fails, and publishes nothing. The manual states this as a loss.

## A power cut with two replicas in sync

If only one machine returns, its disk may be whole or rolled back, and [nothing that survives can tell which](lone-disk.md#why-the-store-cannot-prove-a-lone-disk-after-a-power-cut).
If its agent has kept running, [its memory can](bugs/pause-in-write-and-one-loss.md).

## Two disks that are both rolled back

Take a run in which a step is acknowledged, two disks go back to just before it, and the third stays away. Take another in which power failed before that step.
The store and the two disks hold the same bytes in both. So a rule that refuses the first must refuse the second, which is an ordinary outage with one lost machine, and which two whole disks must survive.
Only a record outside the replicas, written before each acknowledgement, would tell them apart. That is one more replica.

The step's rows are trained again, since its task resumes from what the shards hold. The model has each row once.
