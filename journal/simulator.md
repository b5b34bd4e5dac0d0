# The simulator, and what it found

## The problem

The promises fail, if they fail, when two or three faults meet within milliseconds. Tests on real processes manage a few faults a
second and cannot repeat one. So the master, shard and session were written against four small ports, and a seeded event queue
implements those ports. `docs/reference/testing.md` says what it does; this page says why, and what came of it.

## Choices

- **Values that name themselves, not a recorded history.** A push adds (1, a hash of task, matrix and clock, the attempt) to its
  task's row in every shard. One read of a row then proves that the shard holds exactly the task's first n pushes, and which attempt's
  version of each. No search is needed, and the run stops at the first wrong read, with the cause still in the trace.
- **Watch the weights too.** A wrapper around the real weights sees each applied step. That catches a forked log or a zombie's push
  when it happens, even if no read follows.
- **A few kinds of fault in each run**, drawn from 19, so that one pair meets often. Half the faults wait for a kind of message,
  since a fence or a snapshot is in flight for too little of the time to be hit by chance.
- **Small jobs, many seeds.** A seed simulates 20 s on average and takes about 20 ms of CPU. Every bug below but the last was
  found with at most 5 workers and 5 servers.
- **A process for each seed.** A broken invariant aborts, and then costs one seed. The fork is under a fifth of the time.
- **Count rare paths.** CI fails if any of 21 is never reached. The rarest are a model published twice (57 of 60,000 seeds) and a
  push from a worker whose successor has started (275).

## Bugs found

All were in code that was minutes old. None was in the log or snapshot files, or in the rules for committing.

| Bug | Seen in | Fix |
| --- | --- | --- |
| **Input lost without a word.** A more cautious estimate of pace made every task look slow, the only one too. All were told that no splits remained, and the model was published. | 30 of 5,259 seeds, minutes after the change | The fastest open task always takes splits. A built-in model is also never published with splits ungranted. |
| **A wrong model from an old store.** After a total power loss, a store that had forgotten some grants gave the same splits out again. | 2 of 4,000 `beyond` seeds | Ledgers tell the master how many splits each task has touched. This fix was already on its way; the seeds confirmed the need. |
| A machine destroyed before the first commit left its shards waiting for that disk: the others' empty logs looked like lost disks. | 3 of 4,000 | An empty log counts until a worker has joined. |
| Servers that never started counted as mass silence, so the master suspected itself for ever and replaced nothing. | 1 of 4,000 | Only servers that once reported count. |
| One full disk used up its server's retries and failed a job whose shards had other copies. | Found by reading, from a seed that rightly failed with two copies | A failed disk ends the job only if a shard cannot commit without it. |
| One late report restarted the 8 s wait for an absent disk, and recovery took over 30 s. | 1 of 20,000 | The wait is counted from fixed moments. |
| Two shards needed one server's disks on two machines. It went to the first, which could not recover until the second was heard: a deadlock. | 1 of 20,000 | At first, a shard that had not been heard came first. The fix for the other deadlock below replaced that. |
| A worker with slow steps probed late, and reported the whole wait before the answer could arrive. The master replaced it as cut off. | 1 of 60,000 | Lateness counts from the first probe. |
| Under a new master, status showed a replaced server as in sync, and no shard as degraded. The simulator believed it and destroyed the other copy, as an operator might. | 1 of 60,000 | Status lists only current attempts. |
| A new master took a machine whose agent it had not yet heard for one core, and moved healthy workers off it. | 3 of 100,000 | Nothing moves until the agent has reported. |
| A recovery kept the last free machine for one of its disks, and waited to hear from a shard that needed that machine to start: a deadlock. | 1 of 100,000 | After the 8 s wait, a shard recovers whether or not the others have been heard. |
| A server was blamed for a hung disk 30 ms after it started, because commits had long been waiting for its predecessor. That was its last retry. | 1 of 100,000 | It gets the full 15 s. |
| The fix for the destroyed machine let an emptied disk lead before the first step. The other copies held an opening entry that it lacked, refused to follow, and used up their retries. | 1 of 100,000 | A copy whose ledger has no steps starts over. |
| **An acknowledged step lost**, by those two fixes together: the first steps could be acknowledged while the saved state still said that no worker had joined, so an emptied disk led. | 1 of 35,000 | Workers learn where the shards are only once the store says that every shard has committed. Only before that does an empty log count. |
| The wait for more agents at the start grew with the job: 51 s at 10,000 workers. | The first such run | At most 8 s. |

## A limit that it found

It has since been closed, and its excuse removed: see [lone-disk.md](lone-disk.md). This section tells of the first attempts.

Seed 24046, of that day's code: with two copies, every machine lost power, one disk came back under a second old, and the other
machine stayed unreachable for 8 s. The old disk held all that the master had saved, and the workers that knew better were dead. It
led, and four acknowledged steps of one task were lost. Seed 101572 did the same with a flipped byte that cut a log short.

The model cannot come out wrong. A new attempt starts at the fewest steps that any shard holds, and either redoes the rest from other
shards' cursors or fails the job because they are gone. A worker that is still current fails the job when a shard welcomes it with fewer
steps than it acknowledged. What does break is the first promise, and the third for whoever read those steps.

We first thought that nothing could tell such a disk from a whole one. The options:

| Option | Verdict |
| --- | --- |
| Never let a lone copy lead. | The only whole cure. But one destroyed machine plus a restart would end a two-copy job. |
| Distrust a copy that discarded anything. | A torn write after a power loss reads the same, so it costs the same. The copy also forgets at its next restart. |
| Read the entries beyond the damage. Each says what was committed when it was made. | Taken. A torn write never shows a committed entry missing, so there are no false alarms. An empty file keeps the finding. |
| Wipe a copy with such damage. | As safe, and needs no new field, but destroys what may be the last data. |
| Save each primary's commit index in the store. | Taken. It needs no worker's report, and covers steps that only some shards had. |
| Ask other shards' ledgers what every shard had acknowledged. | Not built. It would turn some failures into waits. |

A copy that falls short of either figure does not lead, and does not count as a disk with data. What remains is a disk rolled back to
after the last saved report, or rot in the very last committed entries.

To measure it, a scratch build had few spare machines and only old disks, flipped bytes, isolation and total power loss. Of 15,000
storms, 2 lost steps without the new check and none with it; nor did 60,000 more. **One of the two was not this limit at all.** The whole
disk was back, but its server was on another machine for a second shard, which was sitting out the same 8 s. A lone disk now waits
12 s for one that is back and unread. Waiting for ever could deadlock, since shards can hold each other's servers in a ring.

## The checks that were loosened, reviewed

| Change after a failure | Who was wrong | Now |
| --- | --- | --- |
| Weaker checks whenever a damaged copy may have led: 22 of 4,000 runs. | Both. The system ignored evidence, and nearly all of those runs had lost nothing. | Only if the leader lacks a step that was applied. |
| A full disk that leaves one copy may fail the job. | The system. It gave up after 15 s, where an absent disk gets five minutes. By reading: once one disk had used up its retries, a kill of another server could end the job. | It waits five minutes from the last commit, and status names the cause. Excused only before the first commit. |
| Calm and master-only runs had 16 cores a machine. | The test, since a planned move is no false alarm. But the cure hid crowded machines from this check. | They are crowded again. Only a planned move on one-core machines is allowed. |
| Master-only runs cut no machine from the store. | The test: that machine's workers cannot find the next master, so they are not healthy. | Unchanged. Storms have that fault. |
| A task read in all of its attempts or in none. | The test, since the bound demands that wait. But the cure dropped a workload. | Attempts differ again. Only a task that ran beyond the bound without reading may wait. |

A second review found that merged bfloat16 sums were only compared between copies. Builds that zeroed, doubled or overwrote them each
passed 300 seeds, although the shard's unit tests failed. The audit now balances each row's sums against the pushes of the applied steps,
and each of those builds fails within the first ten seeds.

## Wrong guesses

- The first storms failed 15% of the time with "all copies are gone". The wrapper's own snapshot chunk was being restored into
  unwrapped weights. Servers now take the function that creates weights from their setup.
- Runs with only master faults replaced healthy workers in 1% of seeds. They were planned moves to an agent that had been heard late.
  Calm runs did the same in 4 of 100,000.
- Six seeds had a task wait 30 s with nothing wrong. An attempt that never read had run far ahead, and its successor, which did
  read, rightly waited at the bound.
- Links to a machine without power first stayed open for ever. The runtime's keepalives end them in 10 s, so the simulator's do too.
- Both of the Spin model's first counterexamples were slips in the model. With all its bounds raised at once it did not finish in a
  minute, hence three searches.

## Servers that had to swap

Seeds 282378 and 322611 (at "Describe the simulator, the model and what they found"): two copies, three servers and no spare machine.
Shard 0's last disk belonged to server 1, on the machine that server 2 now had. The master evicted server 2, which made server 1 the last
copy of shard 1, so it could not move, and server 2 was put back, for ever.

No order of moves keeps shard 1 up, but with one copy and no machine for a second it could not commit anyway. So a last copy may now
leave in just that case, if two of its shard's disks remain. It is sent straight to the disk and stays until that shard is up, or the
shard that it left would call it back. Both seeds pass on that commit with this change.

## Runs

All on a 32-core machine shared with other builds, at a load of 70 to 400.

| Seeds | Failed | What |
| --- | --- | --- |
| 20,000, then 60,000 | 2, then 3 | Four bugs above, and the limit. |
| 100,000 | 12 | Three bugs in five seeds, the limit again, and six from the workload's own slip. |
| 100,000 more, after those fixes (6 min 36 s on 10 cores) | 6 | No broken safety promise. Four planned moves, one bug since fixed, and the swap. |
| 35,000 more | 2 | The lost step, since fixed, and the swap again. |
| 30,000 `beyond` | 0 | |
| 400 under ASan and UBSan | 0 | |
| 17 at 800 workers, 64 servers and 20 matrices (12 storms, 4 with master faults, 1 calm) | 0 | The slowest recovery took 10.4 s. |
| 50,000 from seed 1000001, with the swap, the commit index and the narrower excuses | 0 | |
| 100,000 from seed 2000001, at 7d880d3 | 0 | 5 lost steps to the limit. |
| **100,000 from seed 3000001, at 5cef5b0** | **0** | 3 lost steps to the limit. The slowest recovery took 27.1 s. |
| 8 from seed 3000001 at 800 workers, 64 servers and 20 matrices (6 storms, 2 with master faults), at 5cef5b0 | 0 | The slowest recovery took 8.6 s. |

The three are seeds 3001526, 3037842 and 3072695. In each, a disk was rolled back as every machine lost power. A longer log was then
loaded elsewhere, but its machine was out of the master's reach when the wait ended. Letting every copy report its commit index, and not
only primaries, saves the last of them.

## Where one master stops

One calm run each, with 3 servers, 20 matrices, steps of 400 ms, a report from every worker and agent each second, and a split of a
few steps. The time is the wall time inside the master's state machine for each simulated second, start-up included. It leaves out
sockets and the store, and the busy machine inflates it.

| Workers | Share of a core | Saved state |
| --- | --- | --- |
| 800 | 6% | 73 KB |
| 3,000 | 11% | 302 KB |
| 10,000 | 47% | 1,017 KB |

The store binds before the processor does. The state is one value of about 100 bytes a worker, rewritten twice a second, and a value
may have 1.4 MB: about 13,000 workers, by extrapolation. The next design would save each group of tasks under its own key, with the
master's attempt as the condition of every write. Before that, all-to-all traffic binds: 10,000 workers and 64 servers make 640,000
connections, and as many frames for each round of steps. That shape was not simulated.

## Safeguards removed, over 1,000 seeds

One run of `tests/sim/remove_safeguards.py`, when the commit bound was still called the ceiling.
The counts are failing seeds out of 1,000, by the first check that each one failed.

| Removed | Default weathers | `rollback` weather |
| --- | --- | --- |
| nothing | passes | passes |
| fence | superseded is refused (15) | superseded is refused (8) |
| duplicate check | exactly once (29) | exactly once (4) |
| sync | job succeeds (132), acknowledged survives (7), copies agree (4), progress in 30 s (2) | job succeeds (347), acknowledged survives (65), copies agree (42), progress in 30 s (1) |
| second disk | passes | copies agree (3), acknowledged survives (1), job succeeds (1) |
| ceiling | a ceiling is saved (155) | a ceiling is saved (93) |
| read gate | staleness bound (753) | staleness bound (769) |
| same records again | commit succeeds (144) | commit succeeds (172) |
| save before publish | status never goes back (109), job succeeds (26), one process an attempt (6) | status never goes back (108), job succeeds (23), one process an attempt (5) |
