# Stalls, and healthy processes that were replaced

## The problem

An audit of release 0.2.0 found the four safety promises kept, and the fifth broken in several ways. Each had one of three roots: the master learnt from a fault,
it guessed what a process could have told it, or it gave each of several verdicts the whole of its allowance.

The figures are from the master's unit tests, in made-up time. Each was run before its change, and the cases do not depend on each other.

| Case | Before | After | Rule |
| --- | --: | --: | --- |
| A read hangs 5 s after a 14 s outage | 26.9 s | Under 7 s | A wait for storage is usual only if it recurs. |
| A disk hangs after that | 26.4 s | Under 7 s | The same. |
| A read hangs after two such outages | 26.9 s | Under 17 s | Storage never earns more than 15 s. |
| The second and third hang in a row | 15.3 and 15.2 s | Under 9 s each | A successor gets 7.5 s, and verdicts share a deadline. |
| A load hangs 19 s into a repair | The 15 s floor | Under 7 s | The deadline. |
| A joiner receives a snapshot for 30 s, and another link to it is silent | 4 replaced | None | Its links are timed from its last write. |
| A server that missed a change of term complains | 1 replaced | None | Only complaints in the current term count. |

## Outages

We considered three ways to keep an outage out of the usual time.

- **Learn nothing from a stall that most share.** A custom job whose every step takes 20 s would lose a worker in each step.
- **Keep two memories, for shared and for lone stalls.** An outage seldom looks shared: a few workers block on input, and the rest wait for them at the staleness bound.
- **Tell waiting for storage from computing (chosen).** The worker says which it is doing. Computing is believed at once, as before. A wait is believed when a second one begins after the first has ended.
  Never believing it would have cost a restart for every file on storage that needs 6 s for its first byte.

**A wrong guess.** The learnt outage had also protected those who came out of it last. Without it, five healthy processes went in the second after a 14 s outage ended. A wait that overlaps the longest one now gets 5 s beyond it.

A custom worker that reads storage with its own code still teaches the master its outages.

## Bytes are progress

The storage layer notes the time of each delivery, for the whole process. That is coarser than following each step's own reads: a prefetch can hide a hang until its buffer is full.
But it needs no plumbing through five readers, and the master's publishing uses the same note. Error pages do not count, or a worker that retries for ever would never be found.

A hung master kills itself rather than stop its beats, because its own agent would wait 20 s for a master that runs. It first saves the count, so that an honestly long publication gets through as a long step does.

## One deadline

A task that has stood still for 20 s leaves only the 5 s floor. `liveness-by-progress.md` feared for an honest first step after a slow start. So the deadline holds only once something has been replaced, only for
a process that the job waits for, and not when most are stalled alike. The fourth attempt is exempt, so any step still gets through.

Late reports used to add up to 6 s to that floor. After a pause of their machine, three hangs in a row then took over 30 s (10607158 with `--costs`, at baaf6fe). Past the deadline they now add nothing.

At first every successor got 7.5 s, and we shortened the honest 9 s step of the scenario `long-steps` to fit. That hid a real loss: such a worker was replaced three times, where once had done.
So the test is as it was, and a custom worker's own code keeps 15 s. Its second hang in a row therefore misses the target of 10 s.

## Links

The master guessed whether a link had ever worked from the ages of its ends. On real machines that replaced healthy servers whose first contact took 4 s. Each end now says so.

The link that stalled a job for good needed no change here: its clock was reset by the worker's redialling of the master, and workers no longer dial it. `simulate --trial hangs` keeps the case.

## Found by seeds

The first 15,000 seeds at 7452f7f had three failures.

- **10773.** A machine was destroyed as its server was launched, and its only peer's disk filled. The server was then kept as its shard's last replica, although it had never run.
- **9363.** A candidate lost power between acknowledging an agent's greeting and answering it. With no keepalives the link stayed open and silent for good. An agent now repeats an unanswered greeting.
- **12446.** A dead server's reports were still arriving through a 4 s queue, so its peer was blamed for the link. We first demanded that the far end be heard for nearly the whole limit, and
  401603 with `--spread` then failed in the same way. No margin outlasts every queue, so the far end must now answer a call made after the silence began.
- **100265** with `--steps 400`. A slow link into the master stretched a short gap in one machine's reports. Only machines at a slow pace had needed a later call to come back before
  they counted as silent. Now all do.

**A candidate that reboots** used to claim its own master again at once, and then heard its agents only as they shook hands. It now lets one that has its links go first. In `--trial scale` with 5,000 workers
and 16 servers, one seed each way, promise 5 broke before and holds now.

## Healthy workers that were moved as slow

| Seed, at baaf6fe | Why the others waited for it | Rule |
| --- | --- | --- |
| 3397618 | Its steps lay uncommitted behind a hung disk. | Only a shard that commits promptly may name a task. |
| 12953995 `--steps 400 --costs` | It kept running out of grants, at one report a second. | A task that has read all its grants waits for the master. |
| 10955742 | Chance: its random steps were long for 12 s, and the others waited 57% of the time. | A worker's lag counts from its own threshold, a half. It had counted from a server's, 0.3. |

Each seed passes on that commit with these rules alone. The last has a price. In the unit tests' made-up time, a worker that others wait for 75% of the time now moves after 12.9 s, against 10.9;
at 67% after 15.9 s, against 12.9; and at 57% after 27.9 s, against 15.9. A long enough run of bad luck will still look like a slow machine.

## Loads and exports

Seed 2200505 never ended, because an export was timed only against shards that had finished, and the hung server led them all. A load was timed against 20 MB/s on top of 15 s.

Both now report how long they have shown no progress, and get 7.5 s for each piece: a piece may be a first contact with remote storage, which has taken 4 s. The allowances by size are gone.
Four silent stretches had to learn to show progress: touching a new table's memory, waiting for another server's resharded piece, sending an upload, and the last sync of a large local file, which now goes 16 MB at a time.

| Case | Before | After |
| --- | --- | --- |
| The only leader hangs in its export | For good, unexplained | Replaced after 7.5 s, and named by status after 2 |
| A load that commits wait for hangs, and then its successor's | 15 s each | Under 9 s each |
| A load or an export that shows progress for minutes | Replaced once it was 15 s beyond its allowance | Left alone |

An export moves with the lead, so the count of a slot's hangs would never rise, and an outage of `--out` would have had every primary replaced every 15 s. Tries are therefore counted for the job, and come one at a time.
Such an outage now costs three needless replacements in its first minute, where it cost none.

**A custom worker's first step, and its second hang, still take 15 s.** `long-steps` demands that a successor survive an honest step of 9 s, and until then `sleep(9)` and `sleep(3600)` give the same evidence.
No limit both passes that and ends a hang, with the restart, within 10 s. Only the program could tell them apart, by promising to report progress, and existing programs make no such promise.

All limits are now one ladder (5, 7.5, 15, 120 s), on which the kind of work and the number of hung predecessors each give a lowest rung. That refactoring left 500 seeds' fingerprints unchanged.
`pace.cc` and `relief.cc` keep their fitted shares. We found no way to derive them.

## Found on real machines

A successor was placed on the machine that had just been found lost. The verdict went by that machine's own punctuality, and placement by the latest sender of all, so for seconds the machine was both lost and responsive.
Placement now refuses any machine that has been silent for the least time that a verdict needs. In a unit test the successor starts within 2.5 s, where it took 8.3.

After a loss, a server also prefers the workers' machine that was heard last. At first a threshold chose, and let through a machine heard just before the loss.
If no idle machine had reported since, that was still a guess, and 907fbec weakened its test to fit. The test is now as it was. While a peer misses a server, the master calls four idle machines a tick, until four
have been heard in the last half second. That is at most 40 calls a second in a cluster of any size. With three fifths of the idle machines gone too, the successor starts within 2.5 s at each of 26 phases.

## Tests at a slow pace

With `reports_per_second = 1`, the fake cluster's 8 to 20 machines report as seldom as 800 to 2,000 real ones. At 2ba2dc2 four unit tests then miss their limits, and none shows a broken promise.

| Test | Limit | At that pace | Why |
| --- | --: | --: | --- |
| The time to read all splits, over the least possible | Under 1.02 | 1.02 | At the limit, in one of its eight cases. |
| Splits read out of order | 60 | 121 | Probably a larger stock of grants: four seconds' worth, for two. |
| Two workers' machines freeze, and servers miss one | 2 s | 2.65 s | The other must first be called. |
| A moved server's folder is deleted | 10 s | Later | It waits for the idle machine's next report. |

## Two stalls that stay

**A custom worker's fourth hang at one step.** A program that sleeps for 60 s and one that hangs give the same evidence for 60 s, processor time included. The first gets through only if some attempt is given that long, and that attempt may be one that hangs.
One more short rung would only move the stall to the fifth hang, and cost every honest program another restart. Built-in workers never sleep, so theirs is fixed.

**A joiner behind a link of 400 kbit/s.** One step of each of the script's workers is 1.6 MB, or 32 s of that link. Unless the steps happen to be summed, a replica that is in sync there breaks promise 5.
We tried counting the bytes of an unfinished frame as progress, and sending a fresh snapshot while training yields whenever that is shorter than the log. One of three shards then got its replica back.
Its commits stopped the job for about 30 s until the server was replaced as hung, and the cycle began again: 16 steps in 76 s. That is worse than two replicas, so it was dropped. It was [mended later](bugs/slowest-joiner-never-catches-up.md), by summing the steps.

## The slow joiner's stalls

Three changes were made together, and then undone together:

| Change | For |
| --- | --- |
| A request over 256 KiB was announced, and waited at the primary while 64 MiB were arriving or uncommitted. | `large-steps-exhaust-server` |
| A primary sent heartbeats between slow commits. | `two-slow-disks` |
| A worker gave its Hello 25 s, not 6, before it dialled again. | `two-slow-disks` |

With them, `overload.py slow-joiner-count` failed in 2 of 6 runs: once with a stall of 39.6 s, and once with a fourth snapshot. It had passed 30 of 30 before, and we suspected the Hello.

**The three changes were not the cause, and are back.** The logs of those two runs are gone, so we ran the scenario again, with a switch for each change and a log line for each step, commit, pause and redial.
In 18 runs with all three, no request waited for room and no Hello waited 6 s. The heartbeats only keep a worker from dialling again. Yet one run stalled for 28.4 s, and the code without them stalled in the same way.

**A server led its own shard while it was still catching up on the other two.** The three shards finish in any order, so this happened in about half of the runs, and in every run that stalled for over 15 s.

- Catching up always has 16 MiB to send, so it keeps the queue of the server's link full. The round trip rose from under 1 ms to 20 to 60 ms.
- The new primary's entries went out on a free link, but TCP's acknowledgements came back through that queue. BBR sizes its window by the shortest round trip, so `ss` showed 18 to 40 packets, and 3 to 20 Mbit/s to each backup.
- Its queue of uncommitted steps filled. The limits of 12 and 18 s bound only a yield, and not that wait.
- Eight workers' steps also crowded the link, and a catching-up shard then acknowledged no whole entry for over 10 s, in two runs at 70 Mbit/s. Its primary then stops keeping the log for it.
  A snapshot that ends in such a gap drops that log, which would explain the fourth snapshot. We saw the gaps, but never that coincidence.

**A paused worker also waited for steps that came after its own.** It was resumed only at half the queue's limit, and the others could keep the queue above that.

The fixes are in [early-lead-stalls](bugs/early-lead-stalls.md) and [paused-worker-is-overtaken](bugs/paused-worker-is-overtaken.md). These runs went two to six at a time on five cores of a busy host, with BBR:

| Code | Joiner's link, Mbit/s | Runs | Longest stalls over 15 s |
| --- | --: | --: | --- |
| 99f2ece | 100, as in the test | 52 | 15.9, 16.1, 17.4, 18.7, 19.0, 21.1, 22.4, 23.9 |
| With the three changes | 100 | 18 | 18.0, 28.4 |
| And no early lead | 100 | 24 | 26.7 |
| **And no overtaking** | 100 | 30 | 16.9, 22.1 |
| 99f2ece | 70 | 8 | **33.5** |
| With the three changes, and no early lead | 70 | 8 | 16.3, **31.3** |
| **And no overtaking** | 70 | 9 | 17.6 |

So 99f2ece could fail the test too, if rarely. The samples are too small to say what the second fix gains by itself. Two of the last runs at 100 Mbit/s went on for a minute after the lead was back, and stalled for at most 12.9 s.
Four more runs without the changes failed together, with stalls of 152 to 174 s. Their four etcd servers stopped answering in the same 150 s, so that was the host.

**What remains.** A shard that is in sync shares the link with those that still catch up, and got as little as a fifth of it. One step from each worker is up to 50 MB, so the stall of 22.1 s is one round at that share.
No rule bounds it, and a slower link can still break the promise now and then. Adding the server to all its shards at once would bound it, but leaves shards with two replicas for longer, and for good if one never catches up.

**Slower disks.** A server's three replicas share its disk, so a commit takes three writes, and a step may wait for one commit and then its own. That is 24 s at 4 s a write, and 36 s at 6 s.
A lost worker's successor needs a fence, a Hello and a step committed in turn. So `two-slower-disks` and `two-slow-disks-and-a-lost-worker` test a [limit](../docs/reference/limits.md): they need fewer writes or commits, and not more patience.
Followed to their ends, those stalls took 41 to 54 s in six runs, and 46 s in all of six. We first gave the test with 400 KB steps a limit of a minute too, from runs of 15 to 39 s, and the next run reached it.
Four more took 7, 23, 40 and 69 s, of the 70 for which the disks were slow: the master restarts those servers again and again. So that stall has no bound, the manual says so, and its test asks that training goes on within 30 s afterwards.
A model that checked this test added that only those two servers may be restarted, and that the shards must become whole. Its guess of 30 s for that failed in 2 of 20 runs.
In the one that was logged, the master had put both servers beside their peers, and moved them back exactly 60 s after the failure, when `kTroubleLasts` ended. The test therefore allows that minute, and 30 s.
A second check also took that minute for the rebalancer's wait between tries, which grows. But the rebalancer sends no server to a failed disk.
Seven more runs of `two-slower-disks`, on a busy machine, stalled for 30 to 54 s, but for one of 5 s, in which both servers were replaced.

### Other ways in which the scenario has failed

- **A healthy server was `unreachable`.** That was [TCP recovering from losses](bugs/congested-link-replaces-server.md), and is fixed.
- **A worker was `hung` after 6.2 s,** in one of 42 runs that went six at a time on six cores of a busy host. That run left no evidence, so we ran eight at a time and had each worker list its threads once a step had taken 1.5 s.
  In 192 of 193 lists a thread could run, and in none was a read pending. The threads that we followed got 3 to 6% of a core, mostly for page faults, and the longest such step took over 5.3 s.
  The scenario's agent claims 16 cores, so the master sees no crowding and allows none. We left this: a worker that gets so little of a core is rightly moved. Excusing its time in the run queue would need a bound of its own.
