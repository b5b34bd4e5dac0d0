# Getting to the full night

The goal is 800 workers, 64 servers and 12 billion rows in ten minutes, at 90% of the fault-free speed while
machines fail. The figures are in `docs/reference/large-runs.md`. This is how we got them.

## Twenty machines first

Eight workers and four servers, each server with its full 62.5 million weights in three copies.

- **The job stood still for its first 10 s**, with servers reported silent for up to 5 s. The first pushes were
  faulting in 1.5 GB of tables on the thread that also sends heartbeats. On our own virtual machine, touching fresh
  memory costs 4.2 ns a byte. Worse, the failure detector learnt from those silences, and took 4.6–5.6 s over
  each real failure in the next minute. Tables of 64 MiB and more are now touched while the copy loads, in the background.
  The start takes as long as before, but detection fell to 2.0–2.7 s.
- `count` over 400 million rows stayed exact through a server's power loss, a paused worker, a partitioned server and
  a loss of power everywhere, etcd included. After that last fault, training resumed in 16 s.
- The history checker passed all five promises there: 63 attempts, 26,443 steps, 17 of them found half saved, through
  power loss on one machine and on all, two-way and one-way partitions, and a destroyed master and server.

## Two changes made before they hurt

- A worker asked every shard for an acknowledgement 600 ms after a step. Steps at full size take about that long, so the
  messages would have doubled exactly when the servers were saturated. The wait now follows the worker's own pace.
- One `--out` URL would have taken some 20 GB on one machine. Writes now follow redirects, and the storage script deals
  the parts over all hosts.

## An eighth of the servers, the first time

At d12df2f, 70 workers and 8 servers trained 1.05 billion rows in 180 s (6.50M rows a second), or in 221 s with faults (5.40M).
A server was 60% busy in the fault-free run: half of that was Nightjar, and the rest the tunnel and the disk. We had expected
all servers to be saturated. We profiled only one; with machines that differ twofold and a bound that ties everyone together, the
slowest one probably sets the pace.

The faulted run kept 83% of the speed, against a target of 90%.

- Each of eight silent machines cost about 2 s of detection: 8% of the run.
- A lost server's neighbour leads two shards and feeds the newcomer until it has caught up, and everyone waits for that
  neighbour. Its shard is also the last to catch up. This cost most of the rest. Three servers of eight were lost here; at full
  size the same schedule would hit two or three of 64, but each would slow the job as much while it lasted.

Not tried: several small shards on each server, so that a lost server's load spreads over many; and feeding a joiner from
a backup, which has time to spare. The first multiplies frames unless shards on one server share them.

## 800 workers on one machine

The first try made 7.5 million rows in 200 s. The pacer shrank the steps of every late task, although the servers were what was
slow, and every few frames became a log entry with three syncs. After both were changed, 100 million rows took 349 s and 344 s on a crowded
machine, and 89 s when it had emptied. Quality held in all three; see the manual.

- Another try was confined to 16 cores, in a scheduling group that other work starved. It stalled for 45 s and went through a master
  election before we stopped it. The 30 s promise needs the processes to get some processor time, which that run did not.
- At a click rate of 0.5% the model predicted 4% too few clicks. A step of 390 rows then holds two clicks, and we suspect that the average of such
  steps' centring shifts is biased. That guess was wrong: see `calibration.md`. The plain and correlated runs in the manual are from before
  that page's change to centring.
- Those runs have 320 windows, and the full night has 458 at its default of 32,768 rows a step. Loss has followed windows rather than
  step size (`step-size.md`), so we expect it to hold. The run with 70 workers used such steps, but has no sequential score beside it.

## An eighth of the servers, again

After the work in `fault-cost.md` and `catch-up.md`, the faulted run kept 89%, and a lost server's shards were whole in 7 and 14 s
rather than 38 to 57. It still misses 90%. The fault-free rate rose from 6.5M to 10.3M rows a second. Primaries had begun to merge pushes,
but the machines were others too, so we cannot say how much is ours. The run was one plan, from launch to the last fault, with nobody steering.

It showed two faults of a new master. It moved three healthy workers, because it had not yet measured that their shared machines were
idle. And it reported 31M rows a second, the rows of its absence divided by its own short life. Both are fixed.

## Getting machines

Seven of nine requests for a new cluster were refused, at sizes from 4 to 935. What worked was to start with four machines and add to them:
83 of 121 came, then none of 60, then 15 of 20 large ones, and twenty minutes later all of 855.

## The full job on 102 machines

Not knowing whether more would come, we ran the whole job on what we had. Each server had a one-core machine that also served logs,
and the 800 workers had an agent each on fifteen 8-core machines. It took 519 s under faults, at 27.7M rows a second, with the log loss
of the later runs (0.378839). The server that we meant to destroy was not hit: spare machines had arrived before placement, and it held none.

| Seen | Cause | Done |
| --- | --- | --- |
| 31 s before the first server was placed | 24,000 `HEAD` requests, each on a new connection, since the list takes 81 hosts in turn and libcurl kept four | Ask host by host: 691 connections for 6,000 files on 40 hosts |
| 47 s from the last row to the model | The master asks about every file again before it publishes | The same. It fell to 35 s |
| Still 23 s at full size, and 1,500 connections a second | Our first fix was only half: the planner opened every archive to learn that it was one | An archive among archives is left unopened. **Not timed at full size**; it should save about 13 s |

What remains of the end has not been broken down.

## The full night

We had extrapolated four minutes of training, from 0.81M rows a second for each server. It took 6.4, at 0.49M. The guess that the slowest
machine sets the pace was right, and mattered more than expected: without faults, the median server's machine was 63% busy, and the three busiest 91 to 98%,
of which 22 to 29 points were stolen by their hosts. On one such machine in the run before, 5,300 packets a second went with a nearly full
core, and Nightjar's process was a fifth of it. So faster tables would gain little here. Fewer packets would, or moving a shard's lead off a slow
machine. Neither was tried, as the target was met. Nor were steps of 46,000 rows, which the quality rule allows at a staleness of 3: we spent
that room on a staleness of 4, so that four steps of 0.86 s cover a verdict's 2 s. Single lost workers hardly show in the plot.

- Most dips are lost servers, and two more fall where a successor takes the lead back. The one at 300 s has no verdict near it, and is unexplained.
- Two of the random pauses hit machines that had just come back empty.
- Status lists the latest 200 replacements, so our record names 225 of the 251. All of those were on machines that we had hit. The other 26 fell
  within the 3 s in which the 230 machines' workers were replaced.
- The mass preemption took 29% of the workers rather than 20%, and 16 machines ran two workers from the start: we had asked for machines in
  groups sized for a third of them not to come.
- The two models differ by six in their count of weights. We take that for gradients that cancel exactly; it was not looked into.

## Beyond one master and all-to-all

On paper. A step has about 3.4 distinct keys a row, and a frame costs a server as much as 20 KB of payload, or roughly 1,000 keys with
their copies. At 32,768 rows a step, frames stay above that until about 100 servers; at 256 servers they hold 400 keys, and
two thirds of a server's time goes on messages. More workers make it worse, since quality limits workers × step rows. At 10,000 workers
and 12 billion rows, a step may have only 3,750 rows, and 64 servers would get 350 keys a frame.

The full night shows that on these machines the cost arrives sooner than that paper says: eight times the servers gave three times the speed.

The next design would put a combiner between them: one for a rack, which merges its workers' pushes by key and sends one frame to each
server, as one task with a list of cursors. The master's limit (47% of a core and 1 MB of state at 10,000 simulated workers; see
`simulator.md`) goes away with it, since the master would track racks.

# The figures of release 0.1.0

Each column is one run, on the machines that `docs/reference/large-runs.md` describes.

## Release 0.1.0 on 940 machines

Of these one-core machines, 784 ran 800 workers, 68 ran 64 servers, 3 the master, 3 etcd and 81 the storage. Commit 219a408.

| | No faults | Faults |
| --- | --: | --: |
| Launch to published model | 457 s | **465 s** |
| Of that, start / export, scoring and publishing | 41 s / 34 s | 42 s / 35 s |
| Rows a second while training | 31.3M | 30.9M (**99%**) |
| Rows trained | 12,000,000,000 | 12,000,000,000 |
| Weights touched | 2.10 billion | 2.10 billion |
| Log loss on 4 million held-out rows | 0.378842 | 0.378839 |
| Calibration | 1.000 | 1.000 |
| Longest stall | 1.9 s | 5.7 s |
| Median step, and the slowest 1% | 0.86 s, 1.45 s | 0.86 s, 2.05 s |
| Attempts replaced | 0 | 251, all for a lost machine |
| CPU-seconds of Nightjar's processes | 15,700 | 14,800 |
| Core-hours of all 940 machines | 120 | 122 |
| The master's share of a core, and memory | 7%, 47 MiB | 7%, 47 MiB |

![Rows a second over the faulted run](night.png)

Every 30 s a random machine lost power or was paused for 40 s (seed 12, which hit one server). On top of that, one
server was destroyed with its disk and one paused, the master's machine was destroyed, and 230 of the workers'
machines lost power at once.

| | |
| --- | --- |
| Speed in the faulted run's quiet stretches, and around its faults | 32.1M and 29.6M rows a second |
| The slowest 1% of steps, likewise | 1.45 s and 2.44 s |
| From a machine's silence to the verdict | 2.0–3.0 s, and 7.6 s for one that paused before training began |
| From a lost server's verdict until its shards had all their copies | 7–16 s |
| A server's peak memory and disk | 1.6 GiB and 2.4 GiB |

The two runs placed their servers on partly different machines, and the slowest server's machine sets the pace. So
the 99% is uncertain by a few points; against its own quiet stretches the faulted run kept 96%. Without faults, the median server's
machine was 63% busy and the busiest 98%. Nightjar's own process took 16% and 22%.

## An eighth of the servers

100 workers and 8 servers on one-core machines, each server with its full share of 62.5 million weights, over 1.5 billion rows from 10 storage hosts. No faults.

| | Release 0.1.0 | Commit 8d9e583 |
| --- | --: | --: |
| Launch to published model | 177 s | 122 s |
| Rows a second while training | 9.6M | 14.4M |
| Held-out log loss | 0.37976 | 0.37976 |

The storage hosts set the second pace. Four servers did 13.9M rows a second, or 3.5M each.

## Tools for a run

To see where the time goes, also run `bench/machine_log.py > HOST.jsonl` on each machine, and give all the records to `bench/time_table.py`.
`bench/fault_schedule.py` prints a seeded list of faults for your scheduler to carry out. `bench/rehearsal.py FOLDER` rehearses all of this on one machine.
