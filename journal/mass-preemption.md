# The stall when many machines go at once

## The problem

A mass preemption stopped real jobs for 9 to 12 s (`thousand-machines.md`, `hundred-cores.md`). The target is 3 s. Such a stall has two parts: the verdicts with what follows them, and the copy of any shard that has only one replica left.

**A wrong guess.** We suspected the master: successors placed on dead machines, verdicts that wait for each other, turns held by the dead. The simulator showed none of those. A fence ends a dead worker's turn, and the whole first part took about 3 s.
The rest was the copy.

## The verdicts

`simulate --trial preemption --machines 100 --workers 100 --servers 12 --matrices 3 --steps 900 --step-ms 60 --server-speed 8` destroys machines without a reset, in a job with turns and a staleness of 1.
It spares each shard's last replica, and **its shards are tiny, so it leaves the copy out.** Each figure is the longest that any task, a lost one too, went without saving a step: the median of the seeds, and the worst.

| Seconds | Before, 4 seeds | With a head count, 8 | And a peer's word stands, 8 |
| --- | --: | --: | --: |
| No fault | 0.5, 0.6 | 0.5, 0.6 | 0.5, 0.6 |
| A server's machine | 1.8, 2.4 | 1.8, 2.2 | 1.8, 2.2 |
| A worker's machine | 2.4, 2.5 | 2.3, 2.6 | 2.2, 2.6 |
| A fifth of all machines | 2.9, 3.02 | 2.7, 3.06 | **2.5, 2.7** |
| Others come in their place | 0.4, 0.4 | 0.4, 0.4 | 0.4, 0.4 |
| A machine pauses: the worst | 3.1 | 3.3 | **2.3** |
| The master's machine, together with a server's | | 8.0, 8.5 | 8.1, 9.0 |

- **A head count.** A machine is lost when its report is a second late, which is 1 to 2 s after it went. Among twenty, one has always just reported. So once two working machines are overdue, the master asks all others, and their reports are due from then.
  Each still gets its second, and whatever late reports have earned it. This happens at most every 5 s, and passes over machines that report seldom, as most do beyond 200.
- **A peer's word stands.** A server reports a peer after half a second of silence, and the verdict needed a whole one, so it waited for that server's next report. The master now counts on from the first.

We did not shorten the second, or replace the allowances for late reports and crowding by one limit. They are what keeps healthy processes on an overloaded machine, and on a punctual cluster they add nothing.
So the 3 s do not hold while reports come late, nor when the master goes too, since nothing is decided during an election.

## A hundred servers

[The whole deep night](deep-night.md#the-whole-night) stalled for 4.7 s, although no shard lost two replicas. The trial above comes close with `--servers 99 --step-ms 300`: a fifth of the machines cost 2.8 to 5.1 s in seeds 1 to 12.
With 12 servers and those steps, three seeds took 2.8 to 2.9 s. These runs miss the trial's own targets, since a step takes up to 2 s without a fault.

**So the first guess was right after all: successors were placed on dead machines.** Here a machine reports once a second, so the first verdicts come while other lost machines still look alive.
A worker that is sent to one never starts, and no server misses it. Its machine then had 4.6 s, as one that nobody waits for, although its server had been given up after 2.0.

Such a worker now goes as soon as those that ran there. A wrong verdict costs one fence, since no launch was confirmed.

| Seconds | Seed 3 | The three worst seeds before |
| --- | --: | --: |
| Before | 5.1 | 4.9 to 5.1 |
| The other losses corroborate its machine's silence | 4.8 | 4.8 to 5.1 |
| And no new patience begins at its launch | 3.4 | 3.2 to 4.0 |

The first half passed its unit test and gained almost nothing, which only the trial showed. Preferring machines that have just reported was not tried: it would outrank their load, and still be a guess.

The other nine seeds stayed at 2.8 to 4.4 s, so **3 s are still missed.** In the seeds that we traced, the last verdict came after 1.6 to 1.7 s, and the fences took 0.35 to 0.6 s more, probably because their rounds are 0.33 s apart with 99 shards.
The rest passes before every task has saved a step. We did not trace the 4.4 s. Nor was the real night repeated, so that it had this cause is an inference.

## The copy

With a fifth of 100 machines gone, some shard usually has one replica left ([the odds](copysets.md#the-odds)). It commits nothing until another is whole.

A lone primary used to feed both joiners at once, although one is enough to go on. In a ring of three, the survivor then sends six shards and each joiner writes three. It now feeds one first, and neighbouring shards choose different ones:
three shards sent, and at most two written. Both get a first window, which measures them, so that a slow or paused joiner never holds a quick one. This only delays messages, so the Spin model covers it as it stands.
Leaving the second joiner out of the configuration would have thrown away what it had received.

`bench/two_replicas_lost.py` freezes two of three servers' machines, with 1.2 GB on each. All processes share four cores and one disk of a busy machine. The builds ran in turn.

| Code | Stalls, in seconds |
| --- | --- |
| fd7d2e81 | 9.0, 21.6, 12.3 |
| With checkpoints, which a joiner restores as they arrive | 4.7, 5.1, 4.1, 4.8, 4.6, 4.3, 5.4 |
| And one joiner first | 5.9, 3.8, 3.2, 3.8, 3.4, 6.1, 3.6 |

Most of the gain is the checkpoints'. One joiner first took the median from 4.7 to 3.8 s, but also has the two worst of those runs, which we did not explain. The load was 27 to 64.

**So the target is missed whenever a large shard loses two replicas.** Three shards of 4 GB need 10 s of a 10 Gbit/s link, and a joiner that syncs 170 MB/s needs 47 s for two of them. These ways round that were weighed:

| Option | Verdict |
| --- | --- |
| Commit on the one replica. | The other two may only have paused. If the third then goes, the loss of one server has lost acknowledged updates, against the first promise. |
| A joiner syncs new entries at once, and gets the rows meanwhile. | Its log is of no use without the rows, so this has the same fault, unless recovery can join an old disk to that log. That needs a new kind of disk in recovery, placement and handover. Not built. |
| Train on, and acknowledge nothing until the copy is whole. | It keeps the promises. But the lost workers' successors need a committed fence on that shard, and the primary would apply what it may have to take back. Not built. |
| `--domain`, for machines that are preempted together. | Works today: with three domains, losing one leaves no shard alone. |
| `--replicas 4` or `5`. | Works today. With about 30 servers, a random fifth leaves some shard with fewer than two in 18% or 3% of draws, against 72%. |

## Small jobs on real processes

`bench/stalls.py --workers 4 --servers 6 --repeats 3 -- --step-rows 2048`, on a million rows of `generate ads` and four cores. Each cell is fd7d2e81, and then 3c8ae8d3 or just before it.
The steps' times come in buckets, each a fifth wider than the last. The load was 53 to 79, but about 135 for the later `deep`. No spared process was replaced in any run.

| Frozen | `count`: slowest 1% | Longest | `deep`: slowest 1% | Longest |
| --- | --: | --: | --: | --: |
| Nothing | 0.02, 0.01 | 0.11, 0.08 | 0.11, 0.11 | 0.22, 0.18 |
| A server's machine | 0.05, 0.02 | 2.05, 2.05 | 0.22, 0.15 | 1.72, 2.05 |
| A server's and a worker's | 0.03, 0.02 | 2.05, 2.05 | 0.22, 0.18 | 2.05, 2.44 |
| Two of one shard | 0.05, 0.04 | 3.44, 3.44 | 3.44, 0.22 | 4.10, 4.10 |

So ten machines gain nothing, and were already within the bound but for the last row. There, `count`'s median stall rose from 1.7 to 3.2 s, and was 3.4 s in a repeat, whose log shows 0.9 to 1.9 s for the copies.
We take that for the price of [small rings](copysets.md#options): one survivor sends three shards.

## A snapshot is sent while it is written

A lone primary sent its old snapshot and up to 1.75 times as much log, since writing a new snapshot first would have delayed the copy. Any other primary made its joiner wait for the whole file.
A joiner now follows the unfinished file, which is written at that joiner's pace. Handing it the pieces from memory would save a read, but a second or slower joiner needs the file anyway. What is sent is the same, so the Spin model is unchanged.

**A wrong rule.** At first a lone primary wrote a snapshot once its log was half that size, as others do. But a young shard's whole log is smaller than its rows, and the stall rose from 2.7 and 2.8 s to 4.3 and 4.9.
It now does so only if its files are half as large again as a new snapshot.

Copying took 40% of the CPU time around such a stall. Two passes over the bytes are gone, and a joiner syncs every 4 MiB, where it synced every piece. These were not measured apart.

| `two_replicas_lost.py`, on three cores and one disk, at a load of 28 to 61 | Before | After |
| --- | --- | --- |
| Defaults. Only log is sent, by both builds. | 2.4, 2.4, 2.9, 2.9 | 3.0, 4.2, 2.9, 3.3, 2.9 |
| `--rounds 4` | 4.5, 4.4, 4.8 | 4.3, 4.7, 4.0 |
| `--rounds 7 --rule rowwise-adagrad` | 6.0, 5.4 | 5.1, 4.7 |

So it gains a little where replaying is dear, and **3 s are still missed**. We did not explain the first row. The verdict takes 1.1 to 1.9 s of each stall, by when the machines last reported.
Here the primary's extra write also competes with the joiners', which it would not on separate machines.

## The head count must leave out the master's machine

Seed 3155 of 12fc4740 replaced healthy workers. The link to the master carried 3,000 bytes a second, and other machines' reports were 19 s behind. The head count also asked the master's own agent, which has a line of its own.
Its quick answer passed for proof that nothing was queued. `ChooseControl` already avoided that machine for this reason.

## An empty joiner skips the parent

In a warm start, an empty successor first read the parent model from storage, and only then told its primary what it had. The primary's snapshot then replaced all that it had read. With storage away, it waited up to five minutes first, and a shard with one replica stood still for that long.

Such a successor now asks for a snapshot at once, by the path that already served one whose parent was gone. It reads the parent if it must lead, if the shard has no primary, or if no primary calls within 5 s.
The time limit is needed because a resumed master changes no configuration until some replica has read its disk. Empty successors that waited for a primary would then wait for ever.

`test_a_new_replica_of_a_warm_start_does_not_read_the_parent` loses two of three servers while the parent's web server answers 503. Release 0.5.0 asks that server again and again. Now the job goes on without one request to it.
The price is a snapshot that a young warm start's primary would not have written yet.

## A large shard gets a fresh snapshot

A lone primary sent its stored files unless they were half as large again as a new snapshot, for the reason [above](#a-snapshot-is-sent-while-it-is-written). Over 1 GiB, the link decides the stall, so it now writes a new snapshot once the files are a sixteenth larger.
In a simulated shard of 67 MB with a third of that in its log, and the limit lowered to suit, the joiner gets 71 MB in place of over 84. By calculation, that raises the largest shard that keeps the promise from 1.2 to 1.8 GB. **It has not been timed on real machines.**

## Moving a ring's servers side by side: not built

When all three machines of a ring get notice together, their servers move one at a time. With 0.8 GB on each and links of 25 MB/s, that lost every replica, while two new machines got no server. The plan was to move them side by side, a first copy of each shard before any second.

That gains nothing while a server can run in only one place, since moving it ends it as a source.

| Moves at once | Sources | Receivers | Until every shard has a replica that stays |
| --- | --- | --- | --- |
| One, as today | Two | One, which takes 0.8 GB | 32 s |
| Two | One, which sends 0.8 GB | Two | 32 s, and no commit meanwhile |
| Three, with the old servers still running | Three | Three | 11 s |

Only the last row is better. It needs a shard to have more members than `--replicas` for a while, and a server to have two live attempts. Both change the master's state, placement and the proofs of recovery.
Such a ring now ends in a [continuation](continuations.md), and no longer needs a person.

## Where a lone shard breaks the promise

The first promise allows no acknowledgement until a second machine has the shard. So the survivor of a ring must first send its three shards through its one link, and the stall is the verdict and launch, about 3 s, plus that copy. [The wait for room](bugs/lone-shard-waits-for-room.md) is gone.

| What limits the copy | Snapshots of one server that fit in the other 27 s |
| --- | --: |
| A link of 1 Gbit/s | 3.4 GB |
| A joiner's disk of 170 MB/s, which writes two of the three shards | 6.9 GB |
| The real machines that stalled for 17 s with 3.5 GB in memory, less the 5 s for room: 3.5 GB in about 9 s | About 10 GB in memory |
| A link of 10 Gbit/s | 34 GB |

These are calculated, and the third is scaled from one run. We did not measure at 8 GB. With `--replicas 2` a server has two shards, and one lost machine is enough.

This is no limit of every design. A replica that first holds only the log could acknowledge at once, if recovery could later join it to a paused machine's disk. That was judged over a week's work, and without the join it loses updates. So `large-shard-rebuild-unbounded` stays open: its 48 MB need 48 s at 8 Mbit/s.
