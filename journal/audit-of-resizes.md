# The audit of resizes, and of replacing every machine

## The problem

Six changes came in together: [one planner](one-planner.md), [resizes](resize.md), uploads that survive a hand-over, [leads that follow steal](where-the-time-goes.md), an agent that continues a stopped server, and [a start that is cut off](step-timeout.md). And the staleness of [a reply that stands in](stand-ins.md) had never been checked on real processes.

The tester is a language model that wrote none of them. All runs had agents and etcd, on six shared cores of a machine with a load of 130 to 490. They ran at d7e45718, or at 90bebe99 where marked with †.

**No run lost an update or gave a wrong answer.** One refusal named the wrong cause.

## The promises

| The promise | What checks it | Result |
| --- | --- | --- |
| Any machine can be replaced, with notice or without. Each row counts once, and training goes on within 30 s. | `turnover.py` | Kept |
| A draining agent exits by itself, and a ring that gets notice needs no continuation. | `turnover.py --notice` | Kept |
| A resize trains nothing again, and each job of its chain keeps the five promises. | `chain.py --resize-to` | Kept |
| Weights, admission counts and totals go on, and the loss holds. | `resizes.py`, `deep.py --resizes` | Kept |
| A resize outlasts its command, the master, a server, a worker and a ring. | The same | Kept |
| The other rows of [the manual's tables](../docs/reference/resize.md#what-is-refused) | By hand | Kept, but for one message and one piece of advice |
| A job whose tables outgrow its servers gets more. | By hand | Kept, with no memory to spare |
| A stand-in meets the bound of the step that uses it. | `drive.py`, with a changed client | Kept |
| A lead leaves a machine that loses time within seconds, and its upload goes on. | By hand | Kept |
| Stopped servers and a hung start do not stop a job. | By hand | Kept. The agent's `SIGCONT` was never needed, so it is unchecked |

## Replacing every machine

Six machines run all roles, for six servers and four workers that record what they send and read. Each turnover replaces all six.

| Seed | Notice | Batches | Machines replaced | Longest stall | Continuations |
| --: | --- | --- | --: | --: | --- |
| 431 | No | 1, 2, 3 | 18 | 10.1 s | None |
| 432 | Yes | 1, 3, 6 | 18 | 1.4 s | None. Agents exited within 4.9 s |
| 433 | No | 3, 6 | 12 | 9.9 s | One, when all six died. It trained after 19.3 s, of which 10 were the wait |

About half of the kills took 10 s to repair, and the others 2 to 4. I suspected the new planner. But in a run that printed each verdict, the long ones were exactly those of the master's machine: 4 s to elect another master, and 4 s until that gives up the silent machine. The build from before the planner, f260537d, takes 9 s there too.

The tables were small, under 50 MB, and the links were quick. So these runs say nothing about a notice that is shorter than the copy.

## Resizes

A recording worker puts a cell on each shard, so its keys depended on the number of servers. It now lays them out for twelve, of which 3, 4 and 6 are divisors. A column then lies on one shard in every job of the chain, and all old checks apply across a resize.

| Seed | Job | Resizes, and their faults | Result |
| --: | --- | --- | --- |
| 421 | Recorded, sparse | 3, each with two of: an old disk, a partition, a killed worker, a paused or killed master | Every promise kept |
| 423 | Recorded, AdaGrad, with save points | 6, each with two faults, among them damaged files, a drain and killing everything | Every promise kept |
| 411† | `count` | 5: calm, the master, a ring, the command, a server | Each of 400,000 rows once |
| 412† | `lr`, from a model of six servers | 4: a paused server, calm, a ring, the master | Each row of both nights once |
| 402 | `deep` in two lanes | 3: paused servers, a worker | Each row reached each lane once |
| 403† | `deep`, with tasks that join | 3, and a lost ring between them | Exactly the frequent ids have rows |

A resize of these tables took 1.2 to 4.5 s, its fault included. In the next table the totals were exact, and each job was resized three or four times, with faults.

| Seed | Model | Rows | Held-out loss, resized | Two undisturbed jobs |
| --: | --- | --: | --: | --- |
| 413† | `mf` | 400,000, twice | 0.526732 | 0.526736, 0.526706 |
| 414† | `deep` | 1,000,000 | 0.153453 | 0.153554, 0.153555 |
| 415† | `lr` | 1,000,000 | 0.390817 | 0.390797, 0.390807 |
| 416 | PyTorch | 200,000 | 0.399777 | 0.400027, 0.400004 |

These cases were staged by hand, on a `count` whose rows all have values of their own. Each ended with every row counted once.

| The case | What happened |
| --- | --- |
| Three commands ask for different numbers at once.† | One wins, and the others exit 1 and say why. |
| Spread replicas, with two† and with three | 3 to 5, 2 and 4 shards, and 3 to 4, 7 and 3 |
| Storage answers 503.† | Training goes on after 30 s, and the next try comes 60 s later. Asking for the present number then ends the pause within a second. |
| A part is damaged. | The job goes on from the save point before, with the old number. The command exits 1 and names the part. |
| The job is suspended, or is cancelled† meanwhile. | It is resized when it resumes. The manual did not say so of a cancelled job, and now does. |
| A primary's machine drains during the upload.† | Its server moves, which spoils that try. The next succeeds. |
| A primary only hands over its lead during an upload. | That save point becomes whole, and a continuation starts from it. |
| One of two tasks has already finished.† | The job is resized, and ends. |
| Every server is stopped, before and during a resize. | The job is whole again within 4 s. |

**Growth.**† `count` of 7 million rows began on three of nine machines that offered 400 MiB each. At 42% of the rows it asked for seven servers, and I killed its master. It was resized 2 s later, and its counts were exact. But a server's memory had gone from 288 to 404 MiB meanwhile, so a machine with a hard limit would have killed it. This table grew by a tenth each second, which is far quicker than a night's.

## Stand-ins

Only `deep` uses them, and its workers keep no record of their reads. So the recording worker got a changed client, which is not in the repository. It offers `Pulled::Latest` to Python, and drops the two conditions that only protect the loss, so every reply that may stand in does. The rule for the bound, and the servers, were the product's. The worker gives it its last ten pulls, and records the values as those of the newest.

| Seed | Client | Stand-ins | Reads beyond the bound |
| --: | --- | --: | --: |
| 441 | As above, through killed, paused, slow and cut-off processes | 9,868 | 0 |
| 442 | The same, but it takes each reply to have one more spare tick | 4,010 | 1,058 |

So the checker sees an error of one clock. This does not show that `deep` asks at the right clock.

## The rest

- **Steal.** Four machines in turn showed 97% steal in their own `/proc/stat`, under a recorded job with a save point each second. Each lead moved within 2.5 to 3.5 s, no cut was spoiled, and every promise was kept.
- **A hung start.** A job's only worker slept before it joined. It was replaced after 20 s, and the count was exact.
- **New seeds.** `chain.py --seed 422 --save-every 1s --wait 10 --pace 0.005 --gradients` kept every promise through three lost shards. So did `drive.py --seed 461 --saturated --sparse` through five rounds of faults.
- **Forgeries.** `test_chain.py` forges the record of a real resize in eight ways, and each is caught by the check that is meant to.

## What was wrong

- **A refusal blamed the model's size.** Five servers on four machines got "the model is too large: each of 5 servers needs 0.0 GB of memory, and the machines together have 540.9 GB. Lower --width". The cause is that a ring of five needs five machines, although six servers need only three. `train` already said so, and `resize` now does.
- **The manual said that a third of the first number of servers is always enough** for the level samples. That holds only in a first resize. A job of `lr` that had gone from 12 to 5 was refused 4.

## What was not run

- An agent's `SIGCONT`: the master replaced the stopped servers before it was due, even both of a job with two replicas.
- Growth of `deep` or of a module, and growth under a real limit on memory.
- Tables of gigabytes, slow links, several outputs, S3, a sanitizer, real machines, and the simulator.
