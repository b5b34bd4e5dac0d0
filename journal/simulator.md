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

## Costs

On 975 machines the control plane of 71d9c1c failed twice with no fault injected, and no test had noticed: loopback and the simulator charged nothing for a
packet. `--trial` now charges. **Commit cd6af9d has the costs and still the old control plane,** so both failures replay there:

```sh
simulate --trial crowd --workers 8 --servers 4 --machines 875 --steps 5                      # etcd collapses; 5 s
simulate --trial night --workers 800 --servers 64 --matrices 3 --steps 30 --store-cores 4    # servers double up; 80 s
```

| Cost | Value | From |
| --- | --: | --- |
| A packet, in or out | 100 µs | The one-core master was 74% busy, of which Nightjar had 15 to 20 points, at 6,000 packets a second. |
| Acting on a frame | 100 µs | Those 15 to 20 points, over 1,734 reports a second. |
| A byte | 2.9 ns | An echo test on such machines. |
| A handshake | 8 packets and 300 µs | Counted from TCP and TLS 1.3; the time is a guess. |
| First contact | 8 ms at both ends. Lost after 5 s in the queue, and tried again 7 to 9 s later. | **Fitted,** until servers doubled up. We know only that it "can take seconds". |
| An etcd request; a connection | 0.7 ms and 4 packets; 0.3 ms and 6 more | Fitted, so that a whole core passes on the packed rig and a third does not. |
| A login | 80 ms | Measured. |
| A member's queue | 4,096 connections | The kernel's backlog. The real members held up to 4,200. |
| An election | Every 1 to 2 s, while two members are over 1 s behind | etcd's default timeout. |

| With the control plane of 71d9c1c | Real | Simulated |
| --- | --- | --- |
| 875 agents at once | Still down after 210 s, at election 107 | Still down after 210 s, at election 140 |
| The same on the packed rig (`--packet-us 30 --first-contact-us 0`) | Passes | Usable in 8 s |
| With a third of a core for etcd | Collapses | Collapses |
| With a password | Collapses, at about five logins an agent | Collapses, at 5.7 |
| Servers that start on another's machine | About 24, and 30 | 10, and 15 |
| The master's packets a second, and its busy share | 6,000 and 74% | 5,200 to 6,500 and 70 to 85% while it moves work; 4,100 and 59% in a job placed well |
| 40% of the machines late | 24 doubled, moved one at a time | The same, in 25 s: the simulated model is tiny |

The first four rows and the fifth are what the fitted values were fitted to, so they show that the model can fail, and not that it predicts.
[The measurements](control-plane-load.md) compare it with machines that it had not seen.

**What did not reproduce them.**

- With first contacts served between rounds of other work, like handshakes, they let agents in gently and etcd survived. The tunnel is another process, and gets its
  half of the core however long etcd's queue is.
- A slow but steady first contact doubled up nobody, even at 24 ms. The old master waited for as long as agents kept coming. It takes a gap of over 5 s, hence the lost contacts.
- Dialling again after a timeout, with no lost contacts, did double servers up at 16 ms, but only under that first, wrong sharing of the core.

**Limits.**

- The etcd client blocks, so the simulator runs a model of it, which must be kept like the real one. `tests/cluster/test_scale.py` covers the real one.
  Background work that calls the store is refused once, and run again when the call would have returned. Fibres would be more general, but do not suit the sanitizers.
- The master's reviews and saves are not charged, only its frames and bytes. The real time inside it is printed beside the figures.
- A processor is one queue. Keepalives are charged with the next frame, so a link that stays silent for good costs nothing.

One bug was the model's own: a frame sent by the listener during a handshake was not delivered until the next event on that connection. It looked like a hung worker.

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

## The sweep before 0.3.0

The target was a million seeds without a failure. We ran 439,200, from 3001000, on commits that changed as we went, and **43 failed**. Of every 98 seeds, 60 had the default weathers, 20 `--spread`, 10 `--weather rollback`, 5 `--steps 400` and 3 both.

| Commits | Seeds | Failed | Why |
| --- | --: | --: | --- |
| 91c6c35 to 8a05174 | 98,000 | 1 | 3020736: [a reset taken for a hang-up](queued-reports.md#a-reset-of-the-masters-own-link). |
| 02c08ea to 907fbec | 196,000 | 37 | 33 replaced a healthy process behind a slow link; in the three that we read, [a large frame](queued-reports.md#one-large-frame) was the cause. 3170421: [a disk still being read](lone-disk.md#a-disk-that-was-still-being-read). 3232856: a joiner was blamed for its primary's slow disk. 3169180 and 3167380 finished training just as the check's two minutes ran out. |
| With all those mended, up to fd175fe | 145,200 | 5 | Below. None lost data or gave a wrong model. |

These were left open. [The next sweep](#a-larger-sweep-with-costs) has their causes; the first three are mended, and the last two are still open.

- **3311992** `--spread`, on a draft of d1b5c0c. A worker was replaced as unreachable while the master's links were slow. Its complaint was probably many seconds old; it should count only if its own machine has answered a later call.
- **3397618.** A hung worker's successor was moved as slow, just as a server's hang ended.
- **3409830** `--spread`. A healthy server was replaced, as one that workers could not reach, while others were killed and drained. The cause was not found.
- **3343866** `--spread --steps 400`, and **3402205** `--steps 400`. Their turns admit one task at a time, and every task still advanced when the check's 15 minutes were over. We left that limit alone.

With costs, at d1b5c0c, 40 seeds each of the trials `hangs`, `backups`, `verdicts`, `lost-master` and `scale` broke no promise. Three missed a target by 0.1 to 0.2 s: two of `backups`, which is timed from the fault
and not from the next commit, and one of `verdicts`. Nothing failed in 600 seeds of `--spread --servers 12 --workers 30`.

**A seed is only a fifth cheaper,** at about 45 ms on a busy machine. The profile is flat: allocation had 18%, protobuf about 19%, the event queue 8%, and no state machine over 2% by itself. Side by side, on 500 seeds with equal fingerprints:

| Change | CPU-seconds |
| --- | --: |
| None | 27.0 |
| One closure for each event, and reports parsed once less | 25.6 |
| **And mimalloc** | 22.4 |
| And link-time optimization; not kept, for five minutes of compiling | 21.2 |

## A larger sweep, with costs

Only trials had costs, so random faults never met them. `--costs` now adds them to any weather. Of every 100 seeds, 60 had the default weathers, 20 `--spread`, 10 `--weather rollback`, 6 `--steps 400` and 4 that and `--spread`.
About a quarter of each kind had costs. The same mix by hand:

```sh
s=40000000
for o in 450000 "150000 --costs" "150000 --spread" "50000 --spread --costs" "80000 --weather rollback" "20000 --weather rollback --costs" \
  "40000 --steps 400" "20000 --steps 400 --costs" "30000 --spread --steps 400" "10000 --spread --steps 400 --costs"; do
  build/simulate --most-failures 200 --seed $((s += 1000000)) --seeds $o
done
```

**At baaf6fe, 21 of 598,993 seeds failed,** between 10000000 and 13200000, in 560 s on 64 cores. None lost an update or gave a wrong model. The five seeds above fail there too.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 11106393, 11704092, 12000392, 12350493, 12505193, 13050893 and 13150591 with `--steps 400`; 11410395 also with `--costs`; 12758096 also with `--spread`; 12756899 with all three | Still training after 15 minutes | One turn at a time; **open**, see below. |
| 10800205, 12855701, 11504395 `--steps 400 --costs` | A healthy worker replaced | [A dial from just before a reboot](queued-reports.md#a-new-master-that-hears-nothing-from-a-live-agent). |
| 12863315 | The same | A large frame for the last master, in the same section. |
| 13001726, 13112574 `--spread` | A healthy worker, and a server | [Two ends, two queues](queued-reports.md#two-ends-two-queues). |
| 10955742, 12953995 `--steps 400 --costs` | A healthy worker moved | [Waits that were not its own, or chance](stalls.md#healthy-workers-that-were-moved-as-slow). |
| 10607158 and 12962246, with `--costs` | A task stood still for 30 s | [Several hangs in a row](stalls.md#one-deadline). The second passes with the changes to the deadline, dials and slow workers together; we did not try them apart. |
| 11255384 `--weather rollback` | The job never exported | [A lone disk with every task retired](lone-disk.md#a-lone-disk-with-every-task-retired). |

**The jobs that crawl are open:** these ten, 3343866 and 3402205. A simulated task holds its turn for the whole of a step. Five tasks with one turn between them, and 400 steps of 400 ms each, have 800 s of computing in series
before any round trip or commit. In the trace of 3402205 a turn passes on in about 0.1 s, so we found nothing in the system to mend.

A real trainer parses first, and holds its turn for about two fifths of its time. At d740f6b the simulated one did too, and the twelve seeds ended within 630 s, on other courses.
But that made the workload easier, and came after its failures, so e32dd39 took it back. The limit of 15 minutes is unchanged.

### After those changes

**At 656e4a9, 10 of 917,060 seeds failed,** so the target of a million without a failure is missed on both counts. None lost an update or gave a wrong model.
872,943 ran between 40000000 and 56400000, in 512 s on 128 cores, until the budget was spent. The other 44,117, from 24000000 and 26000000, ran on a shared machine, and none of those failed.

**This sweep ran on the easier workload of d740f6b,** as did 83,374 seeds on earlier commits, which all passed. With today's workload, expect about 17 more in a million to crawl. No sweep of this size has run on it with the changes.
Replay these seeds at 656e4a9. All but the first row are open, and their causes come from one reading of their traces.

| Seeds | Failure | What the trace shows |
| --- | --- | --- |
| 41155644, 42204713, 42553228; 44404564 and 52600063 with `--spread` | Healthy processes replaced: "its agent no longer has it" | Only the master and the store had faults. In the first two, the agent's connection to the master had been reset. **Mended.** An early report on the old connection was read after the new one's. Reports now carry the time of their writing, and an older one cannot take a machine's connection. All five pass at 656e4a9 with that rule, and fail with the field alone. |
| 40654661 and 41851360 with `--spread`; 41350796 also with `--steps 400` | A healthy worker replaced: its machine was silent for 2.2 to 4.4 s | Each came 3 to 6 s after the links to the master had fallen to 3 kB/s. The first sweep had none of these either. |
| 42804812 | No step for 37 s | Two workers and a server had hung. A partition left another server's machine silent for 15 s, and a hung worker was still there 16 s after the shards were whole. |
| 53801456 `--costs` | The job failed | A server failed four times without progress, by a full disk and at last by a hang. |

## Where one master stopped, before there were costs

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

## Weathers and trials

| `--weather` | Faults | Must end with |
| --- | --- | --- |
| `calm` | None. | Success. Only planned moves replace anybody. |
| `master` | The master and the store fail. | The same. |
| `storm` | Kills, pauses, hangs, drains, power loss, partitions, slow links, and one machine's disks at a time: slow, full, corrupt, old or empty. | Success. |
| `rollback` | A storm with outages from which a slightly old disk returns first. | Success. |
| `beyond` | A storm, and then most disks or the store are old or empty. | An exact model, or a stated reason for none. |

A storm may fail the job only by a full disk before the first commit, or by a shard that has [no proven replica](../docs/reference/recovery.md#a-shards-last-replicas).

With `--trial`, machines have one core, and every packet, handshake and first contact [takes time on it](../tests/sim/world/processor.h). etcd has
[a capacity](../tests/sim/cluster/finite_store.h). A trial prints its figures, and fails if one misses its target or a promise breaks.

| `--trial` | Target |
| --- | --- |
| `crowd` | `--machines N` agents that start together are usable in 20 s, or 60 s with `--store-cores 0.33`. |
| `idle` | Ten idle minutes write nothing to the store. |
| `outages` | The same once the store, the masters or the network is back. |
| `night` | Under 1,000 packets a second at the master, 25% of its machine, and 10% of an etcd member. |
| `faulted-night` | All agents start at once. Then the master, two servers and a fifth of the workers' machines are struck in turn, and nobody else is replaced. |
| `lost-master` | It costs under 10 s, and nobody is replaced. |
| `lost-delegates` | All three lose power at once, and nobody is replaced. |
| `late` | 40% of the machines come 20 s late, and within 15 s every server has its own. |
| `backups` | A backup that hangs or vanishes stops its shard for under 1 s. |
| `small-ring`, `lost-before-start` | Four or five servers go on without two machines, or start without them, and get all their replicas back. |
| `drains` | With two replicas, the other machine may go for good as a drain moves a server. |
| `verdicts` | A killed or stopped process is replaced within 2 s, and one that goes with its machine within 2.5 s. |
| `hangs` | No hang, and no link that stays cut, stalls the job for 10 s. |
| `scale` | `night`, and then the machines of a worker, a server and the master fail together. |

## What each weather demands

A *weather* is a family of random faults. Most weathers heal every fault, and then demand progress. These demand more:

| `--weather` | The faults | What must hold |
| --- | --- | --- |
| `lasting` | [Some damage](../tests/sim/cluster/lasting_damage.cc) is never healed. | The simulator searches the true machines, disks and links for a placement that would work. If there is one, every task must advance within 30 s, and replacements must cease. |
| `lasting --damage notice` | [A shard's machines get notice](../tests/sim/cluster/notices.cc), amid slow links, small disks and second waves. | If the other machines have room, no shard may be lost. Otherwise the last save point must have every step. |
| `lasting --damage uneven-notice` | Notices differ in length and time, and masters go too. | The same. |
| `lost-rings` | Among other faults, all machines of a shard are destroyed, and some save points are damaged. | A [continuation](../docs/reference/continuations.md) must produce an exact model. |
| `resizes` | The job is [resized](../docs/reference/resize.md) again and again, and some of its parts are damaged or lost. | No step may be lost. |
| `patience` | Any number of machines pause for 40 s, or one is away for minutes. | No job may give up. |

At every event, [the simulator checks](../tests/sim/cluster/audit.h) the five promises, that replicas agree to the bit, and that no healthy process is replaced. It also checks that [every save point](../tests/sim/cluster/save_storage.cc) would give each row exactly once.
