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
