# A server for each replica

## The problem

On the full night the slowest of 64 server machines set the pace, 57% of their traffic was replication, and 800 workers' machines were 13% busy.
A server held three replicas on a ring, so none could go to an idle machine, a lost machine cost three shards a replica, and its neighbour then led two.

## Options

| Option | Verdict |
| --- | --- |
| The master assigns replicas to running servers, and a process holds a changing set. | Not built. A member would need an attempt number of its own beside its process's, and the protocol a message to open and close a replica. |
| Each replica is a numbered slot with its own process and attempts, in every job. | Tried on a local cluster, below. It would delete the ring, and the recovery of two shards that need one server on two machines. |
| **The same, but only where machines are to spare.** | Taken. Only `ShardMap` says which shards a server holds. |

Membership, fencing and recovery already dealt in (server, attempt) for one shard at a time, and so does the Spin model, which knows neither machines nor the ring.
None of them changed. A job stores its layout, and both releases' jobs read as rings, so they resume with no migration.

## What it gains by itself

`bench/spread_replicas.py` at e5cdf05, with thinned pushes and before backups forwarded entries: 8 shards of the night's size on 11 one-core virtual machines, and 84 workers on 84 more.
Only the workers' agents' roles differ. Jobs ran in the order spread, ring, ring, spread, spread, ring; each figure is one job.

| | Ring | Spread |
| --- | --: | --: |
| Million rows a second, over 20 calm seconds | 14.7, 13.4, 15.5 | 17.4, 16.4, 17.7 |
| Seconds that the start cost, at that pace | 9.0, 7.1, 11.4 | 5.7, 3.8, 3.6 |
| A primary's machine is killed: seconds lost | 2.7, 1.0, 1.7 | -1.7, -2.1, -0.2 |
| Then 24 of the workers' machines at once: seconds lost | 1.1, -6.6, -1.1 | -0.6, -3.6, 1.9 |
| The fewest replicas in sync after that | 2, 3, 3 | 2, 1, 2 |
| Longest stall of the job, in seconds | 1.9, 2.1, 1.7 | 1.5, 3.1, 1.3 |
| Servers or workers moved as slow | 1, 1, 1 | 0, 1, 0 |

The median gain is 19%, where the bytes had suggested 70% or more. We took no profile. A primary's work for its workers is the same in both layouts, and with thinning that is probably most of it.
A negative cost means that the job ran faster after the fault than before, so these costs are good only to several seconds.

The rig flatters recovery. It repeats 10 million rows, so few weights are touched and a replica is rebuilt in 3 s; a real night's shard may take several times as long, and a shard that has lost both backups stalls the job for that time.
Machines were killed and did not fall silent, their processors differ up to twofold, and their network costs more than a real one. The jobs were cut short, so exactness rests on `test_spread.py` and the simulator.

## Why the ring stays

We expected three times the processes to slow a small cluster. **That guess was wrong.** On one 32-core machine, alternately, three runs each, with the median and range:

| Local job | Before | Ring | Spread, forced | Memory, ring and spread |
| --- | --: | --: | --: | --: |
| 200,000 rows | 1.08 s (1.04-1.11) | 0.95 s (0.94-0.99) | 0.96 s (0.96-0.98) | 196 and 216 MiB |
| 40M rows, 3 servers, 4 workers | 8.2 s (7.8-9.0) | 8.2 s (7.5-8.6) | 8.3 s (7.9-9.1) | 1,042 and 1,070 MiB |
| 40M rows, 8 servers, 24 workers, 500M weights | 5.3 s (5.3-7.9) | 5.3 s (5.3-5.4) | 4.9 s (4.6-5.2) | 14,118 and 14,227 MiB |

Spreading was forced by setting `spread_replicas` in `submit.cc`. Memory is the peak anonymous memory of all processes. Two cores, and machines that each hold several spread servers, were not measured.
So speed is no reason to keep the ring. These are:

- A released job has three shards' files in one folder, on machines that may come back at any later time. Each agent would have to split such folders, safely against a crash, before it reports them.
- The manual tells users to open one port for each server. A spread job on the same machines needs three times as many.
- A server writes one snapshot at a time. Three processes on one disk would not wait for each other.

The price is more code and not less: the ring's recovery cases remain, and placement and leadership each ask which layout they have.

## A second try at one layout

A design review advised deleting the ring, on the strength of the table above. It would remove `MustYield`, `Compete`, `ChooseBesidePeer`, `ChooseLeaver`, `WayOutOfConfinement` and `StandsInFor`, some 600 lines by its estimate.
The conditions were that documented commands keep working, and that no job gets over 5% slower. We forced every job to spread, at 07edab3, and measured what that breaks. **The ring stays.**

**CPU time, which the table above left out.** Local `lr` jobs on Criteo-like rows, on four cores, alternately. The build was `-O1`, and other work loaded the machine, so the seconds are rough. CPU-seconds cover all processes.

| Job | Runs | Ring, CPU-seconds | Spread | Ring, seconds | Spread |
| --- | --: | --: | --: | --: | --: |
| 200,000 rows | 7 | 2.74 (2.58-2.88) | 3.01 (2.93-3.26) | 1.50 (1.34-1.88) | 1.55 (1.41-1.86) |
| The same, `--step-rows 100 --workers 4` | 5 | 4.10 (3.69-4.14) | 4.34 (4.10-4.40) | 2.68 (2.62-3.04) | 2.75 (2.62-3.19) |
| 6M rows | 3 | 15.2 (15.0-15.6) | 15.6 (15.6-15.7) | 5.06 (4.96-5.73) | 6.10 (5.17-6.57) |

Spreading costs about 0.3 CPU-seconds whatever the job's size, which is 10% of the small one. Three times as many servers to start and to shake hands with would explain that. We took no profile.

**Ports.** Three agents with one port each, as the manual allows for `--servers 3`, train a ring. Spread, the job is refused: "the job has 9 servers, and the agents have ports for 3".
Users would have to widen their firewalls and gain nothing. Even jobs with two replicas, which are otherwise always spread, fall back to a ring where ports are short.

**Tests.** 80 of the master's 200 unit tests fail, among them 16 of recovery and 5 of twins. We did not sort them into those that only name a server by its number, and those whose case is real in both layouts.

**Conversion, which we designed and did not build.** Server s of a ring would keep its number for shard s, and its replica of shard s - i would become server s - i + i × shards.
An agent must split the folder before it first reports it, also for a suspended job or a twin, and finish a split that a crash interrupted. The master must copy each server's attempt to its new numbers, and renumber members and disks.
This is work, but no obstacle. Nor is one snapshot at a time, which a lock file in the agent's folder would settle.

So the ring does two things: it names replicas, and it lets them share a process and a port. Only the first causes the special cases, and a process for each replica gives up the second.
What could work is the first option above: every replica a slot of its own, and one process on each machine that hosts a changing set of them. That changes what an attempt is, and so fencing, liveness and the Spin model.

## Which machines get backups

Workers' machines are the ones that are preempted in bulk. Suppose 29% of them go at once, with 64 shards. These are computed, not measured.

| Replicas on workers' machines | Some shard loses all three | Some shard cannot commit until one is rebuilt | A server's machine holds |
| --- | --: | --: | --: |
| None: the ring | 0 | 0 | 3 replicas |
| Any, as failovers would leave them | up to 79% | nearly always | 0 or 1 |
| **Two: one always stays on a machine without workers** | 0 | 99.6% | 1 |
| One. Not built. | 0 | 0 | 2 |

So a rebuilt replica goes to a machine without workers if its shard has none there, even beside another server, and other replicas leave those machines alone.
The remaining risk is new: a shard whose two backups were preempted has one copy until a backup is rebuilt. If every agent has every role, no machine is safer than another, and each shard's risk is the ring's.

Servers are placed before workers, so a backup starts with a machine to itself, and the workers that it displaces double up. That is why a workers' machine counts as a quarter
when the layout is chosen: backups then take at most a sixth of them. An agent with only the `worker` role gets no backup, since its owner has promised it neither a disk nor an open port.

## The master's load

Machines with a server report at the full rate, and there are three times as many. In `simulate --trial night --workers 800 --servers 64 --matrices 3 --steps 25`, `--spread` took the master from
1,538 to 1,776 packets a second, and its machine from 23% to 27% busy. Backups now report as seldom as workers until their shard is in trouble (`one-channel.md`). A failover had another cost: `standby.md`.

## What went wrong

- The master counted agents that it had heard once towards the start, even if their connections had just been reset. Seed 71 then put 12 servers on four of 15 machines.
- It also counted machines that run no servers towards "one for each server", and began too early in 6 of 2,500 calm seeds.
- If agents were seconds late because the store was down, servers started doubled up and then moved. The simulator counted that as a healthy process replaced, in 5 of 2,500 seeds with
  `--spread --weather master`, and in 1 of 1,500 with a ring of 12 servers. `queued-reports.md` has the cure.
- The search for a slow server took medians and means over all servers. Two thirds now lead nothing, so every primary would have seemed to have more work than its peers.

## The finer rules

The manual states the rules that a user needs. These complete them.

Two rules for a step apply where replicas are [spread](../docs/reference/liveness.md#placement). The primary sends a large entry to only one backup, which forwards it to the other. And a backup that alone holds commits up [soon leaves the in-sync set](slow-backup.md).
