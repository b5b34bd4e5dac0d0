# One planner for placement

## The problem

Seven planners answered the question of where work should run, and flags in `Attempts` kept them apart. Three of them made room in different ways: a greedy clearance of one machine, a search for a whole placement, and a rule that moved a confinement round a ring. A machine had eight marks of trust, and four more tables held the memory of failed tries, each with its own delay. Only the master's memory held them.

Each gap between two of these was a stall or a needless failure. Five were known issues.

## The design

| Part | Where | What it replaces |
| --- | --- | --- |
| A health record for each machine and role | `state/health` | The marks `trouble`, `disk_failed` and `launch_failed`, and three schedules of retries |
| One function without state, which returns moves by priority | `judgement/planner` | The loops of `Place` and `MakeRoom`, and the moves that hid among the verdicts |
| One worksheet, so that each move sees those before it | `judgement/arrangement` | Three private counts of what each machine would run |
| One search for room | `judgement/room` | The clearance, the rearrangement and the way out of a confinement |
| One ranking of machines for a server | `judgement/preference` | Four |
| One loop that carries out the moves | `Attempts::Place` | `making_way_`, `rearranging_` and two timers |

Every server still ends through [the one rule](ending-a-server.md). If a group of moves must wait for a withdrawal, nothing else is placed until it is done or dropped. A move that needs no other does not hold the rest up.

### The health record

A failure rests the machine for 15 s, and four times as long after each failed try, up to five minutes. New attempts avoid it for the next longer period. Broken links and slowness stay outside the record: an agent can test a link, and the pace survey measures speed, so neither needs a guess.

Machines on which no worker has trained share one more mark, since they may all lack the same mount. A crash on one keeps work from all of them for a minute. Before, each had a first try for free. This is where most of the saved moves come from.

The store now holds which machines have trained, which task has just moved for a third replica, and how many of a task's crashes were on unproven machines. Older states lack these fields, which is how every new master began before.

### The search

Workers are all alike, so the search moves only servers, and counts the room that they leave. The old search had to house everything at once, and tried subsets of all servers. The new one gains one thing: a shard's second machine, one task's room, or a place for one server. It may lose nothing that the job needs, so its gains cannot undo each other, and it is simply repeated. Eight machines are cleared in one plan, where six were out of reach. Two machines with both replicas of a shard are cleared one after the other.

## Results

The old planners (2d934c88) and the new one ran the same seeds: `simulate --weather lasting --damage KIND --seed 6000000`, and the default weathers. Both passed every seed. Each cell has the old figure and then the new.

| Damage | Seeds | Mean recovery, s | Slowest, s | Healthy attempts moved | All attempts replaced |
| --- | --: | --- | --- | --- | --- |
| `tight-room` | 1,000 | 3.17, 3.14 | 11.1, 11.5 | 309, 298 | 2,478, 2,467 |
| `shared-machines` | 1,000 | 2.71, 2.71 | 7.2, 7.2 | 388, 356 | 3,250, 3,216 |
| `cuts` | 1,000 | 4.95, 4.96 | 18.9, 18.9 | 224, 221 | 1,473, 1,470 |
| `cut-rack` | 1,000 | 5.58, 5.60 | 15.0, 15.0 | 1,092, 768 | 2,402, 2,068 |
| `unmounted` | 1,000 | 4.39, 4.33 | 15.7, 15.7 | 2,581, 689 | 6,769, 3,239 |
| `staggered-returns` | 200 | 8.82, 8.82 | 14.3, 14.3 | 1, 1 | 591, 591 |
| `slow-copies` | 200 | 8.69, 8.72 | 17.0, 17.0 | 138, 140 | 490, 492 |
| **All lasting damage** | 5,400 | **4.50, 4.49** | 18.9, 18.9 | **4,733, 2,473** | 17,453, 13,543 |
| Default weathers | 3,000 | 0.82, 0.82 | 21.0, 22.0 | 1,248, 1,222 | 15,809, 15,857 |

So the seeds show half as many moves, and recoveries that are no shorter: those are mostly the time to detect a fault, which placement does not touch. The new planner stalls less only in the staged cases, where the old one stood still for as long as we watched:

| Case | Old | New | By which part |
| --- | --- | --- | --- |
| A machine that has trained keeps killing its task | Stands still | Under 10 s | One rule for a slot that keeps failing |
| A moved task hangs, and the master is replaced | Over 55 s | Under 25 s | The stored marks |
| Eight machines must be cleared, or two that share a shard | Stands still | Goes on | The search |
| One kill after a move for a third replica | It is away for 300 s | Under 70 s | The backoff |
| A task crashes once where it trained, and then on machines without the input | The job fails | Goes on | Two crashes must be on proven machines |

We kept it for those, and for the moves. The first version searched for room once a second, and was 23 ms slower than the old one on `tight-room`. It now also searches at the moment when a slot's wait ends.

21,000 new seeds from 71000000 passed, over eight kinds of job and weather. A job that a77cfe63 had interrupted resumed, and trained exactly its 10 million rows.

The master's processor time is the same within the noise of a busy machine:

| | Old | New |
| --- | --- | --- |
| `--trial faulted-night` on 1,000 machines: median and range of eight runs, in percent of a core | 0.43 (0.26 to 0.59) | 0.47 (0.29 to 0.63) |
| `Rebalance.DISABLED_TenThousandMachines`: two runs, in seconds | 4.5, 4.0 | 4.1, 4.1 |

## When a whole ring gets notice

Servers left in the order of their numbers, each once its shards had two other replicas. Now the server with the most shards at risk goes first. It goes even if that leaves another shard with one replica, and the job then waits for the copy. An agent that only goes to another job has no deadline, so it does not cause that.

| Servers in the ring | Rounds of copying until every shard has a new replica: before | Now |
| --: | --: | --: |
| 3 | 1 | 1 |
| 4 | 2 | 1 |
| 5 | 2 | 1 |

`simulate --trial ring-notice` destroys the old machines at that moment, and the job must go on.

**A ring of three gains nothing, and it is the usual ring.** A server has one attempt at a time, so one that moves is no longer a source. With k of three servers moved, 3 − k links send and k receive, and the lesser of those is one for k = 1 and for k = 2. So 0.8 GB on links of 25 MB/s still need at least 32 s, and a shorter notice ends in a continuation.

We measured both orders on real processes at 2f8793e8, once each. Three servers held 49 MB each, and every link carried 12 Mbit/s each way, which is the same ratio. The old agents stayed for as long as they were needed. For the second row, `to_keep` in `LeaveDrainingMachines` was always 1.

| Servers that move at once | Until every shard has a new replica | Longest stall | The full link |
| --- | --: | --: | --- |
| One, as the planner does | 38 s | 0.9 s | The receiver's, which took in 52 MB |
| Two | 52 s | 60 s | The last source's, which sent 73 MB |

The source sent second copies beside the first ones. Perfect priorities would only bring the second row down to the first, and the job would still stand still. So moving side by side saves no shard.

Three pairs of machines could do it in 11 s, but only if an attempt could go on serving while its successor copies. That changes the replicas' protocol, and was not built. [A script](../tests/bugs/handover/ring-outlasts-its-notice.py) that demands it is expected to fail.

Such a ring now [pauses for a save point](notices.md#a-ring-whose-copy-cannot-finish), so it loses no row.

A first rig filled the table in one step. Its two receivers were replaced as hung every 18 s, which looked like a new bug. But each shard's log was then one frame of 16 MB, and a link must carry a frame in 12 s.

## Wrong guesses

- **That 1,300 lines would go.** The master instead grew by about 150. The estimate counted the planners as copies of each other. But most of their lines are preferences that a test or a user asks for, such as domains, shelter, crowding, the first layout and the forecasts for slow machines. Only the three ways of making room and the rankings were duplicates, and the worksheet and the health record took what those saved. `layout`, `seats` and `relief` remain as they were: the first is a step of the planner, and the other two still choose their own machines.
- **That the first kill after a move for a third replica could be put down to chance.** Where the machine does kill every worker, that costs one more start, which `MoveForSpare` forbids. The move is still undone at once, and tried again after one minute in place of five.
- **That any failure on an unproven machine speaks against all of them.** A worker that hangs on a long step then left idle machines for crowded ones, and pushed healthy workers out. A hang counts only if the task was healthy until it moved.
- **That a task's complaints about servers always count.** Two tasks moved for a third replica to two machines behind a cut, and together outvoted the servers, which were replaced for three minutes. The old planner escaped in that test only by putting both on one machine. Such a task no longer counts against servers.

## What remains

- **A cold start after a move for a third replica** [is still cut off](bugs/cold-start-keeps-replica-away.md). For 30 s it looks exactly like a hang, and the job stands still meanwhile.
- **A cut-off machine for workers** [still has servers moved as a trial](bugs/cut-worker-machine-replaces-healthy-servers.md). No planner can tell which side is cut until idle agents listen on a port.
- **Leaving tasks still overfill memory.** We weighed three cures, and built none.

| Cure | Why not |
| --- | --- |
| A leaving task waits for room. | The others wait for it at the staleness bound, so none finishes and frees any. The test's job never reads, so it would pass, and real jobs would stop for good. |
| Tasks take turns in the room. | Each turn costs a fence, a start and a seek, and gains only the staleness in steps. A mild overfill, which the margins usually absorb, would become minutes of crawling. |
| The rest of a begun split goes to another task. | This is the right cure. A split would need a first record in grants, cursors, save points and custom parsers, and `spec/leave.pml` must cover it. |

## The finer rules

The manual states the rules that a user needs. These complete them.

The master keeps a *health record* for each machine and each role, worker or server, so that it does not keep sending work to a bad machine. A hang, a failed disk, a failed launch and a broken link each count as a failure in that record. So do a process's second crash and its fourth kill. Restarting the agent clears the record.

| Failures in a row | No healthy process is moved there for | A process that needs a machine prefers any other for |
| --: | --: | --: |
| 1 | 15 s | 1 minute |
| 2 | 1 minute | 4 minutes |
| 3 | 4 minutes | 5 minutes |
| More | 5 minutes | 5 minutes |

Two failures do not pass with time. A machine that could not start the program is the last choice until a launch works there. A machine whose disk has failed is given no healthy server. If a server cannot start and the disk then fails a trial write, the agent offers no servers to any job until a trial succeeds.

New machines may all lack the same thing, such as a mount. So when a worker crashes on a machine where no worker has trained yet, the master avoids all such machines for a minute.

When machines are scarce, the master gives them out in this order:

1. Each shard gets a second machine, without which it cannot commit.
2. Each task gets a machine.
3. Each shard gets its further replicas.
4. Healthy processes move to a better place. Their cause is `moved`.

If a shard is down to one machine, or a task has had none for 5 s, the master searches for the fewest moves that would make room. It prefers to move workers. Next it gives up a shard's third replica, and only last does it move other servers. Throughout, every shard keeps one in-sync replica where it is.

Such a shard takes room for the bytes that it has today, if there is none for its planned size.

A task also takes a third replica's room if it keeps failing and has no healthy machine to go to. That happens after two crashes without progress, three hangs, or four kills.

The master brings the third replica back once it can move a worker elsewhere to make room. If that worker then fails before it has saved a step, the master undoes the move. It tries again when the worker's new machine is [no longer avoided](#the-finer-rules), which takes at least a minute. A start that is [cut off](../docs/reference/liveness.md#custom-workers) counts as such a failure, so give `--start-timeout` if workers start slowly on new machines.
