# Losses that take more than one fault

The promise covers the crash of any single server. Three recorded losses need more, and no protocol can keep their updates. The first two now end in a [continuation](continuations.md), and the third is an assumption about disks.
Each has a script in `tests/bugs/replicas`: `three-lost-machines-lose-shard.py`, `lone-disk-never-goes-on.py` and `two-rolled-back-disks-lose-updates.py`.

## A fifth of the machines

An update is on three disks when it is acknowledged. If those three machines never return, no protocol can recover it.
Placement only changes the odds that some shard is hit, and [small rings](copysets.md#the-odds) have taken them from 48% to 23% for 100 servers.
Disjoint groups of three have the fewest fatal sets that any placement on all the machines can have, and ours are that, apart from the one or two servers left over.

| Option | Why not |
| --- | --- |
| Go on without the shard's updates | The model would lack acknowledged updates, with exit code 0. |
| Train the shard's part again | Its gradients came from the other shards' earlier weights, which are gone. Starting over is the exact form of this, and a continuation does it. |
| More replicas by default | Every job would pay a third more disk, memory and traffic, and four machines can go too. `--replicas` and `--domain` give that choice. |

The job fails and publishes nothing, and its continuation trains the night again.

## A power cut with two replicas in sync

If only one machine returns, its disk may be whole or rolled back, and [nothing that survives can tell which](lone-disk.md#why-the-store-cannot-prove-a-lone-disk-after-a-power-cut).
If its agent has kept running, [its memory can](bugs/pause-in-write-and-one-loss.md).

## Two disks that are both rolled back

A shard has replicas A, B and C. Take two worlds that are the same up to a moment *t*, at which step 20 is the last that any replica has. From *t* on, the store takes no write, as in an outage of etcd.

| | World 1 | World 2 |
| --- | --- | --- |
| After *t* | The workers are slow, and send nothing. | Steps 21 to 30 are synced on A, B and C, and acknowledged. |
| Then | Every machine loses power, and C never returns. | The same. |
| The disks of A and B | Are whole. | Go back to their bytes at *t*. |

All that a program can read afterwards is the store, the disks of A and B, and the clock. Memory is gone, and C is away. Those have the same bytes in both worlds. Let the workers, the master and any other shards live on the same three machines, so that no other disk is a witness. So a program must do the same in both.

In world 1 it must go on from step 20: that is a power cut and one lost machine, with no faulty disk, which promises 1 and 5 cover. So it goes on from step 20 in world 2, where that loses ten acknowledged steps.
A continuation is no way out. It would discard twenty acknowledged steps in world 1, and thirty in world 2.

Only a record outside A and B, written before each acknowledgement, would tell the worlds apart. C is such a record, and any other is one more replica, to which the same argument applies. So the manual assumes that at most one of a shard's disks loses what it has synced.

**The model is still right.** The job goes on exactly as in world 1, which is a correct run. A step's place in the input is in the same log entry as its pushes, so the rows of steps 21 to 30 are read and trained again. 
I expected C to drop its ten steps if it returns later. It does not: its server fails with "it holds committed updates that the primary lacks", and the job goes on with two replicas, or a third on another machine. That is safe, and it is the only sign of the loss that a user gets.
The script shows this with a worker that reads 30 before the power cut and 20 after it. `test_two_rolled_back_disks_leave_each_row_counted_once` in `tests/cluster/test_lost_ring.py` compares a built-in model's counts with the input's.
