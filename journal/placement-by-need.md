# Placement by need

[One planner](one-planner.md) has since replaced the clearance and the search below. The order of needs is the same.

## The problem

After losses, jobs stood still for good beside machines that would have done: see [one](bugs/spare-replica-takes-last-machine.md) and [another](bugs/workers-keep-needed-servers-room.md). The simulator missed this, since it healed every machine before it demanded progress. [Lasting damage](lasting-damage.md) shows it.

## The rule

A job trains if each shard has servers on two machines, and each task has a worker. Any other server is a spare.

- Needed servers choose first, and need is judged again after each choice.
- A spare takes no memory that a task without a machine needs. Otherwise servers still choose before workers, so roomy clusters are laid out as before.
- A needed slot that has had no place for 5 s has one machine cleared for it. Workers move if they fit elsewhere. Failing that, spares give up their places, and last of all needed servers move, or trade machines with workers.

A spare without a place gets one if workers can move into free room. Any other clearance leaves fewer needed slots without a place, so none can undo another. Every server ends through [the one rule](ending-a-server.md).

## Options that were left

- **Evicting at once.** A worker's machine that restarts in 3 s would cost a shard its third replica.
- **Workers before all spares.** They would take the idle machines even where there is room for everything.
- **Letting the evicted choose a place later.** They could choose the one that they had just left. So a clearance names every machine, and is carried out in one save. If a server must first be withdrawn, nothing moves until it may end.

## The search

A clearance is greedy, and looks two machines deep. If none helps a needed slot, the master searches for any placement that works. It takes the first thing that is wrong, such as a shard on one machine, and tries each way to mend it, with ever more servers allowed to end. Every shard keeps one replica that is in sync where it is.

The plan's servers end one by one, each through the one rule, and nothing is placed until the last has. A refusal, or the loss of a target machine, drops the plan.

## Left

The search stops after half a million looks at a machine or shard, so in a large, tight cluster it can miss a placement that takes many moves. It does not run while a shard is down.

[Two cases](bugs/search-for-room-gives-up.md) show what it misses.

## Measured memory, and what placement reserves

An `lr` server needs 10 bytes for each weight and replica. Small shards need a little more: with 250 million weights on four servers, and one server lost halfway, the servers peaked at 9.9 to 11.0 bytes for each weight and replica (`bench/server_memory.py`, one run at 2f8793e8).

`train` can only estimate the size of a sparse matrix. It knows the rows that its sample shows, and none of a custom worker's. So once the job runs, the master places servers by their shards' measured size. If no machine has that much room, a server that its shards can spare waits for one.

A worker's memory grows with its steps. These figures are the private memory of `lr` workers on Criteo-layout rows, in two runs with two workers at 2f8793e8:

| `--step-rows` | Usual | Peak | What placement reserves |
| --: | --: | --: | --: |
| 32,768 | 36 MiB | 76 MiB | 64 MiB |
| 524,288 | 261 MiB | 289 MiB | 294 MiB |

Placement reserves 34 MiB and 520 bytes for each row of a step, and at least 64 MiB. That does not cover a short peak after training, in which as many workers as there are shards take up to 75 MiB more. So leave some memory spare on machines with many workers. Remote input takes up to 64 MiB more. For a custom worker, or for input in another format, placement reserves only 64 MiB.

For a `deep` worker, placement reserves the sum of these:

- 100 MiB.
- 60 bytes for each weight of the network.
- 67 + 2 × `--width` bytes for each value in a span of steps, or 1.5 times that in a [large job](../docs/reference/deep.md#large-jobs) whose workers pull the next span ahead. A span of 100,000 rows with 39 columns and a width of 16 takes 386 MB.

That formula counts a list or a libsvm row as one value, so allow more for those.
