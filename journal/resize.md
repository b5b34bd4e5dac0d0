# Resizing a running job

## The problem

A job's number of servers was fixed when it was submitted. A table that grew beyond its estimate ran its servers out of memory, even beside idle machines, and the cure was larger machines or `--fresh`. Machines that came later could not help a job whose servers set its pace.

A [continuation](continuations.md) already starts a job on other machines from a [save point](save-points.md). But that keeps the shards, because its parts hold different steps, and only each shard's own ledger says which. Rows of two such parts cannot lie under one ledger. [`cut.pml`](../spec/cut.pml) shows a row that is then trained twice, or not at all (`NO_EVEN_CHECK`).

## Making the ledgers equal

| Option | What it needs | Verdict |
| --- | --- | --- |
| Close all grants, let the tasks finish their splits and retire, export, and warm-start a continuation (the plan) | An export omits Adam's moments and open windows, and an import ages and expires rows, so both need a second mode. Totals, tallies and the schedule's rows need a new carrier. A task holds up to 15 s of splits, or one archive of any length, while its servers fill up. Programs would run their ends, and a worker without input never finishes. | Not built |
| Kill the workers, and have the primaries fill each other's gaps | A shard never sees another's share of a step. | Impossible |
| Primaries refuse steps beyond a number that the master collects | Two rounds, and a new way to refuse a step in the replicas. | Not built |
| **Workers pause, and an ordinary cut follows** | One number in the placement, one in a worker's report, and one more check of the cut. | Built |

The plan had rejected equal ledgers, because an open span's rows have reached only one lane, so they give no set of finished rows. But nothing needs such a set. The ledgers go on, open spans included, and so does all that a save point already carries. No model has any code for a resize.

- **A paused worker still redoes steps.** Otherwise the successor of one that died in mid-step would leave the parts uneven for good (`REST_BEFORE_REDO`).
- **The pause comes with the servers' addresses,** so a successor cannot commit before it hears of it (`SUCCESSOR_GOES_ON`).
- **Safety rests on the check alone.** A step that slipped past the cut would only be trained again.
- **A pause has a limit.** A redone step may need a read that waits for a paused task, and storage may be away. So a try that gets nowhere is dropped, and the job trains for twice as long as it stood still.
- **The pause lasts through the upload.** Training on meanwhile would take no longer, since that work would be discarded. But it would discard acknowledged updates, and let a full table grow.

## Dealing the rows

| Option | Bytes read by all new replicas | Verdict |
| --- | --- | --- |
| Ordinary parts, which each new replica filters | `lr` deals keys in turn, so from 64 to 65 servers each of 195 replicas reads all 32 GB: 6.2 TB (calculated). `deep` needs one or two parts for its embeddings, and whole further ones for a few bands of its network. | Rejected |
| A file for each pair of shards, as a [warm start](export-and-import.md) writes | Three times the model. But it takes up to 10,000 files, each with an upload's buffers, and new rules for finding and removing them. | Rejected |
| **One file for each old shard, with extents for each new one and an index** | Three times the model: 96 GB. | Built |

The dealer works on a snapshot's blocks, which have a key and a value for each row, so it knows no table. It holds at most 32 MiB, and writes the longest run first. Two things are not rows:

- **Counts of ids** lie in pages whose layout depends on the shard's slots. They are listed as in an export, but with all 24 bits of each entry, where an export keeps 22. So a resize merges no counts.
- **The level sample** is bytes that only workers can tell apart, and a row's copies from several epochs must meet in one shard. So an old shard's bytes all go to one new shard, and workers find it by taking the remainder by each of the chain's numbers of servers in turn. The price is that a job cannot shrink below a third of its first size.

The number of servers belongs to the save point, and a job has that of its base. So a fall back to an older save point needs no rule of its own.

## Growing by itself

The master already moves a server off a machine that it outgrows. A resize is for the case that no placement would do. The trigger is 20% of headroom on top of the 25% that sizing allows, which is two thirds of the memory. That share is a guess, and not measured. A table that adds half its size between two reports and a pause still runs out.

It never fires for tables within their plan, since a job that was accepted at 95% of its machines would otherwise be resized at once. Growth is taken to be at most proportional to the rows, so a job near its end is left alone.

## What it costs

`bench/save_points.py --resize-to N` trains `deep` on three servers, undisturbed and with a resize halfway. These ran on three cores and one disk of a heavily loaded machine, so the parts came from the page cache.

| Input | Servers | Saved | From the cut to new rows | Held-out loss, undisturbed | Resized |
| --- | --- | --: | --: | --- | --- |
| 10 million rows of `generate ads`, `--min-count 1` | 3 to 6 | 729 MB, in 1.2 s | 3.2 s | 0.119614 | 0.119594 |
| 6 million of `generate users`, four runs each | 3 to 5 | 14 MB | 0.7 to 1.5 s | 0.15468 (0.15438 to 0.15489) | 0.15477 (0.15437 to 0.15499) |

The difference of 0.06% is less than its standard error of 0.12%. No resize was run on real machines. There, a save point of 36 GB took 15 s, and [a continuation loaded 34 GB in 12 s](where-the-time-goes.md#the-night-with-faults-at-1a12758a), so we expect a pause of about 30 s, where the plan allowed 70.

**The report counts the whole pause as one stall.** It once had only the old job's share, since a master counted no stall before its workers had joined. The new job now starts with the time since the cut as its longest stall, and adds to that until a task saves a step. With the upload and the load each held up for 4 s, it reports 8.1 s. After a lost shard, the stall starts anew when the old job gives up, because no record says when that job last advanced. The wait and the load then count as two stalls.

## What the checks found

`simulate --weather resizes` resizes a job up to four times, between 2, 3, 4 and 6 servers, in storms, with lost rings and damaged parts. Its workers count every record and step in twelve columns, so the audit follows each through every dealing. It also demands that no shard has applied a step beyond the cut.

| Where | My mistake | The cure |
| --- | --- | --- |
| Real processes | I took the end that `OpenBlob` is given for a limit. It is a hint, so every dealt part seemed damaged. The simulator's storage did stop there, and passed 1,200 seeds. The fall back worked. | The reader stops by itself. |
| Real processes | A job that had shrunk left a part on a web host to which only a former shard's name leads. | It sweeps with the chain's largest number of servers. |
| `--elastic`, 1 of 2,400 further seeds | The audit demanded a save point's tasks of a continuation that had found no manifest, and that only gave up. | The audit passes over that state. |
| Reading the client | A pause could arrive between a worker's wait and its commit, which asserts that it may. | It looks again under the lock. |
| A unit test | I expected no count to be lost among 300,000 ids. An undisturbed table loses 35 of the first 10,000 to shared entries too. | The test compares with that table. |
| Real processes | I expected equal fingerprints. Their digests and sampled rows are, but any restarted worker leaves out the sampled runs of 16 rows that cross its place: 37 of 18,000 hashes. | The test trains a copy of the input, which must be known. |
| Real processes | I expected every model's loss to be equal. `lr` usually agrees to eight digits, but two undisturbed runs on 20,000 rows differ by up to 0.04%, and for `fm` or `deep` by up to 0.7%. | A unit test demands equal bits of every kind of table. |

## The finer rules

The manual states the rules that a user needs. These complete them.

In the report's `longest_stall_seconds`, a resize counts as one stall, until a task saves a step on the new servers.

A job resizes itself when its tables are about to outgrow its servers. It must run on agents and allow continuations, and all three of these must hold:

- Its tables have become larger than `train` planned.
- If the tables grew by another 20%, no placement of the present servers would fit the machines' memory or disks. The planned tables would still fit, so the cause is not a loss of machines.
- With more servers, the tables would have room to grow by at least 50%, or by as much as the rest of the input can add.

The job takes the fewest servers that leave room for four times its tables. If no number does, it settles for twice its tables, and then for 1.5 times.

| The fault | The result |
| --- | --- |
| A worker, a server or the master is lost before the save point is complete. | If that spoils the save point, training goes on, and the job tries again. |
| Storage is full or unreachable, or a task does not pause. | Training goes on after at most 30 s without progress, and the job tries again. Each try that runs out of time doubles that limit. |
| The tables have grown since the request, and the machines no longer have room for them on that many servers. | The job trains on, and waits for room. |
| All machines of a shard are lost. | A continuation takes over as usual. It either has the new number of servers already, or is resized next. |
| A part cannot be read back, since it is damaged or missing. | Training goes on, and the job tries again. |
| The new servers cannot load the save point. | The old job goes on, and trains nothing again. `resize` fails, and says why. If the disks had no room to keep the old replicas, a continuation starts from the save point before, and trains again what that lacks. |

A resize takes these steps:

1. The master tells the workers to pause. Each worker redoes any step that only some shards have, and reports once all of its steps are saved.
2. The master makes a [save point](../docs/reference/save-points.md#how-one-is-made), and also checks that all shards hold the same steps.
3. As each primary uploads its snapshot, it groups the rows by their new shard. Its part is still one file, which ends with an index of those groups.
4. A backup on another machine reads each part back, and checks all of it.
5. In one write to the store, the master records the save point and ends the job. The old replicas stay on their disks if those have room for the new ones too.
6. Each replica of the continuation reads its own ranges of every part, and writes a checkpoint to its own disk. Once two replicas of every shard have done so, the workers start, and the old replicas go.

[`spec/cut.pml`](../spec/cut.pml) and [`spec/fallback.pml`](../spec/fallback.pml) are the Spin models of this protocol, and `simulate --weather resizes` tests it under faults.
