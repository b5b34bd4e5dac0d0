# Save points: a lost shard costs minutes, not the night

## The problem

A [continuation](continuations.md) rescued a job that lost all replicas of a shard, which a random fifth of 100 machines does in 23% of draws. But it trained the whole night again. A job of three hours that lost a ring near its end took six.

## The options

| Option | What it costs | Verdict |
| --- | --- | --- |
| Acknowledge a step only once storage has it | 4 to 8 GB/s (calculated). Training stops whenever storage does. | [Rejected](acknowledging-from-an-archive.md) |
| Stop the workers until all ledgers are equal, and export | Seconds of standstill each time. It would not even give a set of finished rows, since an open span's rows have reached only one lane. An export also omits Adam's moments. | Rejected |
| Upload each replica's ordinary checkpoints | A ledger forgets the steps that every shard has acknowledged. A `deep` job whose shards were copied a second apart ended with "shard 0 has lost updates". | Wrong |
| Upload only what has changed | A minute of `generate ads` changes 94% of a shard at 60 million rows a second, 32% at 5 million and 10% at 1 million (calculated). | Gains little where it matters |
| **Cut a state that a power cut could have left, and upload whole snapshots** | One snapshot and one upload for each shard, and no pause. | Built |

The last needs no new recovery. A continuation keeps the shards, tasks and ledgers, and the existing redo heals them. So schedules, optimizers, open spans, admission counts, tallies and totals go on without code of their own, for every model. The continuation has the same `JobSpec`, so each matrix keeps its `age`. Its replicas read the part in place of the initial weights, so a warm start's parent and a refit are not read again.

[The finer rules](#the-finer-rules) have the steps of a cut. [`cut.pml`](../spec/cut.pml) holds, and each of its five switches breaks it. Safety rests on the master's check alone. Withholding acknowledgements only makes that check pass.

## Choices within it

- **A cut interrupts the checkpoint under way,** since the weights have one frozen view. The other way is a round in which all primaries first finish theirs. With 100 shards some checkpoint is always under way, so every cut would then cost two hurried snapshots and a second round. A checkpoint that a joiner waits for is never interrupted, and the master orders no cut while one is sent.
- **A part names itself.** Its first record has the save point and the shard, and every record has a checksum. So the store holds five numbers for a save point, and nothing for each shard.
- **Cuts are numbered along the whole chain, and a number is saved before it is used.** Removing files is then one rule: all numbers up to the saved one, but for those that the state lists and the job's base. That also removes what a lost master or a killed upload left. It is safe in a master that was deposed long ago, since no later one can name such a number.
- **The totals are not copied.** The continuation counts rows and loss from its ledgers. A copied count with no copied loss would have stayed without one if the cut came after the last row.
- **The rest between save points follows their measured cost:** see below. It is ten minutes at most, and one after a failure, or one long outage would leave the job unsaved for several times as long.
- **Save points make way for the model.** They take up to four times a replica's size. With room for the model alone, a job that used to succeed would have failed in its export. So a failed export removes them, and is tried again.
- **An upload watches its own disk.** The design dropped it whenever a second later snapshot began. A busy shard takes one every 10 to 20 s (calculated), so slow storage would then have got no save point at all. It now goes on while the disk has the room.

## The cost

The design rested nine times as long as a save point took, on the guess that one slows training by 26%. That guess can be wrong either way. Where the replicas and `--out` share a disk, a save point may nearly stop training, and the rule then allows 10%. And on 12 real machines, a save point of 5.8 GB took 23 s and 15 s, so the rule would have redone up to 253 s.

So the master now compares the rows trained during a save point with the speed before it, and rests until the seconds lost are 3% of the whole. It also rests four times as long as the save point took, since that estimate is noisy, and a custom worker may count no rows.

These runs trained `deep` with `--min-count 1` on 10 million rows of `generate ads`, on four cores and one disk of a machine that was heavily loaded with other work.

| Save point | It took | Training lost, by the master's estimate |
| --: | --: | --: |
| 0.22 GB | 0.9 s | 0.0 s |
| 0.51 GB | 1.4 s | 0.0 s |
| 1.03 GB | 3.9 s | 0.4 s |
| 1.31 GB | 4.3 s | 0.3 s |

One of the last size in every minute costs 0.5%. While a save point of 1.29 GB was made in a nearly idle job, all servers together used 2.4 CPU-seconds, against 2.0 in as long a time without one. A continuation trained 3.2 s after its predecessor had given up, from those 1.29 GB in the page cache.

`bench/save_points.py` compares whole runs. Under the old rule, with `--save-every 1s`, it gave these. The noise is far above 3%, so the times prove nothing, but the losses agree within 0.1%.

| Run | Training | CPU-seconds | Held-out loss |
| --- | --: | --: | --: |
| No save points | 19.0 s, 14.2 s | 71.3, 58.0 | 0.119600, 0.119611 |
| Three and two of them | 22.7 s, 15.5 s | 63.0, 61.5 | 0.119578, 0.119623 |
| A shard lost at 7.2 million rows, and continued from 3.0 million | | 84.4 | 0.119686 |

A *thin* replica, which would count with only the changes since a save point, is sound under the eight rules of [`thin.pml`](models/thin.pml). It pays only for shards over 2 GB of which under a quarter changes between save points, and is not built: [see below](#the-verdict-on-the-thin-replica).

## The verdict on the thin replica

`bench/two_replicas_lost.py` freezes two machines of a ring. Here loopback was limited to 145 MB/s, the most that one real machine took from another, by `tc qdisc add dev lo root tbf rate 1160mbit burst 1mb latency 50ms`. All processes shared three cores and one disk, at a load of 160 to 190. Each figure is one run, at f260537d.

| Tables on each machine | Each row pushed once, so that the log is half their size | Pushed four times |
| --: | --: | --: |
| 0.3 GB | 3.8 s | 4.8 s |
| 0.6 GB | 6.4 s | 8.9 s |
| 1.2 GB | 6.8 s, and 3.3 s without the limit | |

Larger tables did not fit the disk that we had. The stall is about 2.5 s for the verdict, and then the bytes over the link. A shard above 1 GB sends a fresh snapshot, so **8 GB on a machine would stall for about 58 s** (calculated), or 9 s on a link of 10 Gbit/s if the joiner kept up. Without the limit, it took 1.2 GB in about a second. The 30 s are kept up to about 4 GB a machine, and the full night has about 2.

So the first condition for the thin replica holds at 8 GB, but the second holds for no job that we know. Such tables come from nights of billions of rows, and at 60 million rows a second 68 to 94% of a shard changes in a minute. A thin replica would then still stall for 40 to 55 s. It would keep the promise only at about 5 million rows a second or less, and never for `lr`, or after an outage of storage. **It is not worth a second kind of replica.** A job with such tables can [get more servers](resize.md), which shortens the stall in proportion, or keep more replicas.

## What the checks found

The simulator loads the parts of every save point that the store names. For each record it adds the count in the weights to what the copied grants will still bring to that shard, and demands one for each epoch. It also runs the worker's own rule for resuming. It uses nothing of the master's check. Two thirds of the seeds that make a save point have one whose parts differ by a step, and a quarter one that is cut inside a span.

| Where | My mistake | The cure |
| --- | --- | --- |
| `lost-rings --elastic` | One server met a missing part four times before a second was heard. That failed the job as a crash, with no continuation. | Such failures do not count towards the limit. |
| The same | The master's look at its save point hung, and the job waited for ever. | It gives up after 45 s without an answer. |
| Real processes | That cure asked again as soon as storage answered, so the answer never counted. | An answer is looked at first. |
| Real processes | The pattern for the new file names was inside another's group, so no file was ever removed. | The tests list the folder. |

The simulator at first passed 420 seeds with the master's check removed, because its faults never spoiled a cut that all primaries answered. Its storms now delay one machine's orders in the middle of a cut. That spoils a cut in 7 of 120 seeds, and the simulator fails without the check.

I had expected the hold of acknowledgements to make healthy servers look stalled. No seed replaced one.

## Two later defects

**A hand-over spoiled a save point** on [a real night](where-the-time-goes.md), because the upload belonged to the primary's term. It was exposed for the 11 to 21 s of its upload, and not only for the 2 s of the cut, and the next try came up to a minute later.

| Option | Verdict |
| --- | --- |
| Hand-overs wait for the part | It was on main for a while (c91eb11a). A slow machine then leads for up to 20 s longer. |
| Try again after 5 s | With a hand-over each minute, 30% of the tries would be wasted, and with three a minute 63% (calculated). |
| **The upload belongs to the replica** | Built. The file holds committed steps, whoever leads later. A cut that is spoiled before its uploads is also tried again after 5 s. |

**A master that storage refused, or that lacked the mount, dropped every save point.** Any error but an outage counted as damage. An error now counts against a save point only if that machine finds the job's list of input in the same folder, and a refusal never does. A continuation's master that cannot tell exits, so another machine tries.

## The finer rules

The manual states the rules that a user needs. These complete them.

Large save points come less often than `--save-every` allows, so that they cost little. After each one, the job trains for four times as long as the save point took before it begins the next. It waits longer if save points would otherwise cost over 3% of its speed. The master measures that cost from the rows trained, and logs it. A shorter `--save-every` does not override these two rules. But they give way so that each save point is complete when the one before is 150 s old. So a loss costs under three minutes of training, unless a save point takes over 80 s.

For example, suppose that a save point takes 20 s. If training is up to 15% slower during those 20 s, save points come every 100 s, and a lost shard costs at most 120 s of training. If training is much slower, they come every 130 s.

| The fault | The result |
| --- | --- |
| Storage is slow, full or unreachable. | Training goes on, and the newest save point gets older. A write that hangs is given up after a minute. After a failed try, the job tries again within about a minute. |
| A server's own disk is nearly full. | The server drops its upload once the disk has no room for another snapshot. If storage is so slow that the replica begins two more snapshots during the upload, the disk needs room for three snapshots of each replica on the server, which is usually nine. |
| A server or the master is replaced while a save point is made. | That try is dropped, and repeated after 5 s or more. A primary that only hands its shard to a backup still finishes its part. |
| The model cannot be exported, perhaps for lack of room. | The job deletes its save points, except the one that it started from, and tries the export for another 30 s. |
| A file of the newest save point is missing when the job gives up. | The continuation starts from the save point before, or from the beginning if there is none. |
| Storage refuses one machine, or that machine has not mounted `--out`. | Its servers and its master make way for those of other machines. If no machine can read the save point that a continuation needs, the job fails, and the same command resumes it. |
| A part is damaged, or cannot be read while other files can. | Another continuation starts from the save point before. It waits 20 s for an unreadable part, or five minutes if it can read no older one and the part is not a resize's. |

The round in which the snapshots begin is called a *cut*:

1. The master orders the cut. Each primary begins a snapshot, and answers with its ledger. The primary goes on committing steps and answering pulls, but holds back the acknowledgements of later steps.
2. Once all primaries have answered, the master copies its own saved state and releases them. A primary waits for the release for 2 s at most.
3. The master checks the ledgers. Every part must hold each step that the master's state counts as saved. If one part lacks a step that another has, the other must still remember which rows that step covered, so that it can be redone. Otherwise the master drops the cut.
4. Each of those primaries uploads its snapshot. The master finds every part, writes the manifest, and then records the save point in the store.
