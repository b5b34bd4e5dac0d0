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

The [manual](../docs/reference/save-points.md#how-one-is-made) has the steps of a cut. [`cut.pml`](../spec/cut.pml) holds, and each of its five switches breaks it. Safety rests on the master's check alone. Withholding acknowledgements only makes that check pass.

## Choices within it

- **A cut interrupts the checkpoint under way,** since the weights have one frozen view. The other way is a round in which all primaries first finish theirs. With 100 shards some checkpoint is always under way, so every cut would then cost two hurried snapshots and a second round. A checkpoint that a joiner waits for is never interrupted, and the master orders no cut while one is sent.
- **A part names itself.** Its first record has the save point and the shard, and every record has a checksum. So the store holds five numbers for a save point, and nothing for each shard.
- **Cuts are numbered along the whole chain, and a number is saved before it is used.** Removing files is then one rule: all numbers up to the saved one, but for those that the state lists and the job's base. That also removes what a lost master or a killed upload left. It is safe in a master that was deposed long ago, since no later one can name such a number.
- **The totals are not copied.** The continuation counts rows and loss from its ledgers. A copied count with no copied loss would have stayed without one if the cut came after the last row.
- **The job rests nine times as long as a save point took,** but ten minutes at most, and one after a failure. Without those limits, one outage of an hour would have left the job unsaved for nine.
- **Save points make way for the model.** They take up to four times a replica's size. With room for the model alone, a job that used to succeed would have failed in its export. So a failed export removes them, and is tried again.
- **An upload watches its own disk.** The design dropped it whenever a second later snapshot began. A busy shard takes one every 10 to 20 s (calculated), so slow storage would then have got no save point at all. It now goes on while the disk has the room.

## What the checks found

The simulator loads the parts of every save point that the store names. For each record it adds the count in the weights to what the copied grants will still bring to that shard, and demands one for each epoch. It also runs the worker's own rule for resuming. It uses nothing of the master's check. Two thirds of the seeds that make a save point have one whose parts differ by a step, and a quarter one that is cut inside a span.

| Where | My mistake | The cure |
| --- | --- | --- |
| `lost-rings --elastic` | One server met a missing part four times before a second was heard. That failed the job as a crash, with no continuation. | Such failures do not count towards the limit. |
| The same | The master's look at its save point hung, and the job waited for ever. | It gives up after 45 s without an answer. |
| Real processes | That cure asked again as soon as storage answered, so the answer never counted. | An answer is looked at first. |
| Real processes | The pattern for the new file names was inside another's group, so no file was ever removed. | The tests list the folder. |

I had expected the hold of acknowledgements to make healthy servers look stalled. No seed replaced one.
