# Move only to a better place

## The problem

On 975 machines, agents reached the master late, 64 servers were put on about 40 machines, and one moved every 10 s for the whole night.
Smaller clusters showed moves that hurt, and helpful ones that never came. Each case became a test in `rebalance_test.cc` first:

| Case | Cause | Before | Now |
| --- | --- | --- | --- |
| 40% of the servers' machines come late, and a copy takes 10 s | A move waited until every server was whole. | 9 servers apart after 24 s, 16 after 46 s; of 64, 8 of 23 moves in 90 s | Under 15 s for every size from 6 to 64 |
| The same, where workers may use those machines | Workers moved first, and took them. | Never | Under 15 s |
| A one-core machine joins three, with 3, 4, 6 or 9 workers | A server counted as three workers. | The most on one machine rose from 1, 2, 2, 3 to 3, 3, 3, 4. | It does not rise. |
| A machine at 0.3 of the speed joins | Speed was ignored. | It got all three workers. | It gets none. |
| A machine lost a link once | The mark never expired for moves. | Never used again | Used after 15 s |
| Two servers share eight cores after a loss | Only a lack of cores counted. | Never apart | Apart in under 20 s, and on its old disk |

With the real servers in the simulator (`--trial late --workers 64 --servers 64 --matrices 3 --steps 60`), they are apart 3 s after the machines come.

## The rule

Workers advance in step, so the most crowded machine sets the pace. But the master does not know whether a server is ten times a worker's load or a tenth.

| Option | Verdict |
| --- | --- |
| A better constant than 3 | Any constant is wrong for some job. The night's servers were five times as busy as its workers; in the small job, the workers were the load. |
| Measure each machine's processor time | A saturated machine shows its share and not its demand, and equal machines cannot tell a server's part from a worker's. It would also move things back and forth. Not built. |
| **Move only if the new place is better at any ratio** | It has a free core, or no more workers and no more servers for each core, and fewer of one. The worst machine cannot get worse, and the moves end. |

The price is a missed gain: where servers are the load, a joining machine could take all their workers, and takes only its share.

A first placement has to choose without knowing. It supposes that all servers together do half the work of all workers, as on the night (44 and 104 busy machines).
A server then counts as 6 workers there, and as one in a job of 4 workers and 3 servers.

## Side by side

A server may move when its shards have all their other replicas. That names no ring; on a ring it frees every third server. Servers that must wait keep
their new machine from the workers. The job's pace follows its slowest shard, so many copies at once should cost it what one does. That is not measured.

## What was wrong at first

- **Taking servers in order of number** needed three waves for 9 servers, where two suffice. Those with the fewest crowded peers now go first.
- **Believing the agents' speeds.** A server would not move to a machine that measured slower than every server's. The test with real processes then failed in one run of two, with two
  of three machines unused. 45 measurements of one busy machine ranged from 70 to 167 million updates a second, around 120. That run kept no speeds, so the cause is inferred. Only a twofold difference counts now, and 12 runs of 12 passed.
- **Moving the successor of a hung worker** to the machine that had just been forgiven threw away the long step that it was being given time for.

## A link that was cut

Only a worker could show that a link was back, so its machine was tried after 15, 60 and 240 s. Now its agent exchanges a frame with that server at each report, and no work goes there until one is answered.
The growing waits remain for other trouble, and for a link that passes the test and then fails. They start over after a minute's work.

`bench/returning_machine.py DATA/train`: four workers on three one-core machines, and a fourth that comes and goes. One run each, side by side on a busy host.

| Phase | 902ac51: million rows a second, and longest stall | With the test |
| --- | --- | --- |
| Three machines | 8.4, 0.8 s | 8.6, 0.9 s |
| The fourth joins | 10.3, 0.9 s; in use after 1.5 s | 10.1, 0.9 s; after 0.8 s |
| Its link to a server is cut, for the first 10 s | 6.8, 2.7 s | 6.8, 1.9 s |
| The next 30 s | 6.2, **8.9 s** | 9.1, 0.8 s |
| It is mended | **Not in use after 20 s** | 11.0, 0.8 s; in use after 1.2 s |

## Quotas

An agent rounded its control group's quota up to whole cores, and timed its processor in processor time, which no quota changes. So workers that used all of a small quota seemed to be waiting
for the servers, and a machine with a small quota seemed as good as any. Agents now report the quota, and read it again every 2 s. Crowding, idleness and speed count it exactly.
Whether a machine has a free core for a server still goes by whole cores, or a cluster of half-core containers would never have a spare.

`bench/returning_machine.py DATA/train --cores A --joiner-cores B`, in million rows a second before and after the fourth machine joins. One run each, on a busy host.

| A | B | 452bed7 | With quotas |
| --: | --: | --- | --- |
| 0.2 | 0.2 | 0.95 to 0.99; **never used** | 0.95 to 1.27; in use after 1.4 s, and 0.5 s after its link is mended |
| 0.2 | 1 | 0.95 to 1.03; **never used** | 0.99 to 1.68; it has all four workers, the first after 1.2 s |
| 0.5 | 0.1 | 2.65 to 2.84; not used | 2.73 to 2.80; not used |
| 1 | 0.2 | 5.90 to 6.11; a worker moves there | 5.67 to 5.66; not used |

The last row is a missed gain of a few percent at most. A built-in trainer on a slow machine takes smaller steps, so that move did no harm, but it would slow a custom worker whose steps are fixed.

A processor that other tenants take is still invisible. The time that workers wait for a processor would show it, but needs a file read for every thread, and is not built.

## 10,000 machines

Each worker's placement searched every machine. One queue now serves all that are placed together, and a round of moves searches once for each kind of crowded machine that has nowhere to go.
The whole master's processor time, with 10,000 workers and 256 servers on 6,200 idealized machines, and then 4,100 more (`Rebalance.DISABLED_TenThousandMachines`; one run each, on a busy machine):

| Phase | Before: total, and longest turn | After |
| --- | --- | --- |
| The first 12 s | 1.7 s, 0.91 s | 1.0 s, 0.09 s |
| 10 s crowded | 2.5 s, 0.11 s | 1.6 s, 0.01 s |
| 10 s with 4,056 moves | 3.8 s, 0.19 s | 2.8 s, 0.12 s |

## Room for sparse matrices

They counted as empty, so an accepted job could fill its disks (`tests/bugs/placement/sparse-matrices-need-no-room.py`). These ways were weighed, and at first none was built:

| Option | Why not |
| --- | --- |
| Count the ids in the sample | It has some thousands of rows, so the bound would refuse only jobs on disks of a few dozen MB. |
| Extrapolate from the sample | A sample in which no user recurs fits a million users as well as a billion. An estimate that is too high refuses ordinary work. |
| Count them in a pass over the input | It delays every start by a read of the whole input, and a custom worker's keys are not in the input at all. |

The first objection was wrong for ratings: a megabyte of sample holds some 80,000 of them. `mf` now expects at least the ids of its sample, and `deep` has its own estimate. Beyond that, primaries report their tables' bytes, and the master saves them.

| Rule | Why not otherwise |
| --- | --- |
| A server that its shards can spare goes only where its measured size fits, or back to its own files. | It was sent to a small spare, and ran out of memory again and again. |
| One that they need prefers such a machine, and is otherwise tried anywhere. Workers likewise. | As a hard limit, the margins would stop jobs that fit. |
| Crashes of a server that its shards can spare never fail the job. | Only bad disks and failed launches were excused, so seven deaths on that spare failed a healthy job. |
| A server whose machine no longer has its size and a quarter moves to one that has. | All replicas of a shard grow alike, so they run out together. |
| A resume after a lack of memory first has the agents hand their files to larger machines, as a drain does. | A shard that is down recalls its servers to their disks, where none can load. Loading one shard at a time would not help a shard that is too large by itself. |

Agents do not report a copy that fails, so that resume waits at most 30 s more than a copy at 10 MB/s would take.

## Workers with threads

A worker counts as a core for each thread. Two machines were comparable only if one had no more workers and no more servers. After a preemption that would leave two workers of eight threads on one machine,
while a new machine ran a lone server. A worker with several threads now outweighs a server.

## The rules of 0.3.0, in full

| Rule | Servers | Workers |
| --- | --- | --- |
| Required | No other replica of its shards on that agent, except in a local cluster. Memory for its replicas and a quarter more; twice that of disk. | 64 MiB of memory. |
| Avoided | Machines that lately lost a disk or a link, or were found slow. | The same. |
| Preferred, in order | Its own disk; another `--domain` and host than its peers; if spread, the kind of machine that its shard lacks; a free core; not the master's machine; the fastest machine. | A working machine whose workers mostly wait; a free core, away from servers if possible; the least crowded machine. |

At the start, the master waits until the agents have a core for every process, or have stopped arriving.

Later, healthy work is `moved` **only to a better place**: from a machine with too few cores, or too small a quota, to one that has a free core or is less crowded with both workers and servers. A server also leaves a machine that it shares with another server.

- Servers that share no shard move side by side, each only while its shards have all their other replicas, and at least two. None moves when the job is about to end.
- A machine that measured under half the usual speed gets only work that would still run faster there, or a server that shares a machine.
- A machine that had trouble is tried again after 15 s, and four times later after each failed try; after a cut link, only once its agent has reached that server.

## The finer rules

The manual states the rules that a user needs. These complete them.

- A spread shard keeps one replica on a machine without the `worker` role, if one has a core and room for it and is no nearer to its peers in `--domain` or host, and moves one back there when it can. Losing workers' machines then never costs it all three, but losing both backups stalls it until one is rebuilt.
- In a ring with three replicas, a shard may be down to one machine while every other machine holds a peer. A server then joins one of those, and each shard counts only one replica there.
  It moves on once a sound machine is free. Its shards that have only two replicas wait for that copy.
  If a shard still has servers on only one machine, one of them moves to make way, so two machines with room are enough.
  If memory is short, a new job's servers go where they leave room for all its workers.
  A new job that has found no machine for a server after 10 s starts without it, as it would go on after a loss.
- A draining agent gives up its primaries and workers at once, and each server once two other replicas of its shards are in sync and have reported since the notice. With `--replicas 2` one will do, and the shard waits for the new replica: the server is first *withdrawn* from the in-sync set, and runs on until the master knows how far its log must reach.
  The agent exits once its servers' shards have all their replicas elsewhere. Until then, a shard that loses its other replicas can recover from its disk. It also copies its replicas of suspended jobs, and of failed or cancelled ones that can be resumed, to other agents.
- When a job's disk is judged, replicas that it makes spent, such as those of a cancelled job for the same `--out`, count as free.
- A server needs memory for its replicas and a quarter more, and four times that of disk. No server moves just to reach another domain.
- A server moves back to its disk no sooner than 60 s after that disk last failed.
- Where it can, a spread shard keeps one replica on a machine without the `worker` role, so that losing the workers' machines never costs it all three.
- A server holds backups of the shards before it in its ring.
- Workers prefer a free core for each thread, away from servers. Workers and servers avoid machines that lately had trouble.

In a ring, server s is the primary of shard s, and a backup for its neighbours' shards. With 12 servers and three replicas there are four rings, and the three servers of a ring hold the same three shards.

On a cluster, a job with `--replicas 2` and more than two servers is always spread, if the agents have enough ports. In a ring of such servers, a lost server would need a machine apart from both of its neighbours.

If a shard cannot commit and a lost machine returns with an up-to-date disk, the server that is being rebuilt elsewhere goes back to that disk. After losses, a ring can go on with any two machines that have room.

A worker or a server moves from a machine with too few cores to one that is [less crowded](placement.md#the-rule).

A server also moves if it shares its machine with another server, shares its host or its `--domain` with a peer, or outgrows its machine's memory or disk. A server makes these moves only while each of its shards has all its other replicas in sync, and at least two of them. A shard with all its replicas on one host gets another host even if it has only two, or if workers must make way.

**Agents.** An agent without replicas takes a new name after a reboot, or if its folder or address has changed.

Unless `--spares` is 0, an agent also keeps one server process warm, besides that many workers.
