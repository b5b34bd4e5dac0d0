# The full night on a thousand machines

Release 0.2.0 could not run the night with every role on one-core machines, and took 285 s on long-tailed rows with a larger master. The target was 120 s, and 150 s on those rows, with faults.
We could afford one cluster of that size. This is how its [six runs](#the-six-runs) were made, and what bounds them.

## Rehearsals

Two rehearsals, on 32 and 77 machines, cost 14 core-hours. The first found what no test on one machine had: a lost server's successor was placed on the machine that had just been lost, which cost 4 s each time.
The simulator, in the night's shape, found that a failover made 800 workers meet a backup for the first time (`control-plane-load.md`). Both were mended first.

The cluster cost 650 core-hours, of which 280 went before the first agent started.

## The targets

| Target | Own rows | Long-tailed rows | |
| --- | --: | --: | --- |
| 120 s and 150 s, with faults | 127 s (110 s calm) | 158 s (144 s calm) | Met only without faults |
| Faults cost under 10% | 16% | 10.1% | Missed |
| The slowest 1% of steps within twice the median | 1.4 times | 1.4 times | Met |
| Within four times around faults | 5.7 times | 5.6 times | Missed |
| First row within 8 s | 18 s | 19 s | Missed |
| Full speed within 15 s | 34 s | 34 s | Missed |
| From 97% of the rows to the model in 12 s | 13.5 s | 22.5 s | Missed |
| A warm start costs under 15 s | 25 s | | Missed, from a model twice the cold one's size |
| Log loss within 0.05% of 0.2.0's 0.378849 | 0.378641 | | Met, on the same planted model; that run had 24,000 files, and so other rows |
| 877 agents usable within 20 s | 7.3 s | | Met, without TLS or a password on etcd |
| Under 1,000 packets a second at the master | 956 | 880 | Met |
| The master's machine under 25% busy | 38% | 26% | Missed |
| An etcd member's under 10% | 11-20% | 10-15% | Missed |
| A lost master costs under 10 s and replaces nobody | No visible cost | | Met. Status was away for 5 s |

The master's figures include a full `status` every second, for the record, and every machine's include a shell loop that sampled them. A candidate that was not the master was 14 to 21% busy on 300 packets a second.

## What bounds it

From the steady part of each calm run. Busy is the median machine's, with the time stolen by its host.

| Machine | Own rows: busy | MB/s in, out | Long-tailed: busy | MB/s in, out |
| --- | --: | --: | --: | --: |
| Primary | 63% | 22, 18 | 61% | 25, 24 |
| The busiest primary | 96% | | 88% | |
| Backup | 11% | 7, 3 | 12% | 8, 4 |
| Worker | 32% | 21, 2 | 24% | 15, 2 |
| Storage host, of two cores | 38% | 0, 151 | 20% | 0, 114 |

**Training** ran at about 170M and 125M rows a second once it was under way, at the pace of the slowest primary. Workers waited for a turn 65% of the time.
On long-tailed rows the median primary spent 310 ns a row. The stand-in had predicted 278, and the roofline is 112 (`server-cost.md`). The rest is mostly the machine's price for a byte, so only fewer keys or more shards would help.

**The two ends are the larger gap:** at full speed the rows would take 71 s of the 110.

| Stage | Seconds | Why |
| --- | --: | --- |
| Planning | 9.5 | One core asks about 9,600 files, and meets 104 hosts for the first time. It took 2 to 3 s for 240 files. |
| Placing and loading | 4 | Servers touch their tables. |
| To the first row | 4 | 51,200 first contacts, which this network delays by seconds. |
| To full speed | 16, at about a third of it | Not profiled. The pacer starts at a sixteenth of a step and grows 2.5-fold a step, and small steps have more keys a row. Workers also open their second connections then. |
| After the last row | 11 | The level sample, 17 GB from 64 cores, and publishing. The long-tailed model is 35 GB, and took 18 s. |

An eighth of the night had reached full speed in 14 s, so we expected 20. What would pass the target: workers and servers that start and connect while the input is planned, and a first step sized from the cluster's last job.
Neither is built. Together they might save 20 s, which is more than the faults cost.

**A warm start** loaded 540 MB into each of 192 servers in 12.6 s, against 3.7 s, and exported twice the bytes. Its input was no longer in the storage hosts' memory, which may explain 3 s more of training.

## The faults

Seeds 12, 13 and 14 of `bench/fault_schedule.py`. A step of the fault plan took up to 15 s to reach so many machines, so the aimed faults came late:

| Run | A primary destroyed | One paused | The master | A fifth of the workers' machines |
| --- | --: | --: | --: | --: |
| Own rows | 14% | 26% | 42% | 67% |
| Long-tailed | 13% | 37% | 50% | 67% |
| `count` | 14% | 30% | 41% | 58% |

The seeded ones were late too, and the last of each `lr` run came too late to matter. The master's processes were stopped for good, since its machine was not known beforehand; its kernel still answered.

- A lost primary stalled the job for about a second and a half. A lost backup or worker hardly shows.
- **The mass preemption cost most:** 9 and 10 s with hardly a row. It took both backups of some shards, and a shard with one replica commits nothing until a second has caught up.
  `spread-replicas.md` had predicted that. The `count` run stalled for at most 3.7 s.
  Placing a shard's two backups where they are not preempted together would cure it; with `--domain` that is today's rule, and these agents named none.
- No healthy process was replaced: every `machine_lost` was on a machine that we had hit. After the preemption, 22 to 38 workers moved off crowded machines.

![Rows a second over the faulted night](thousand-machines.png)

## The exact count

A separate program read all 9,600 files again, hashed the fields by the manual's formulas, and summed a hash of each key. The exported counts, each times its key's hash, gave the same 64-bit sums in all seven matrices that hold only categories.
The totals of all twenty were exact.

## After these runs

They are from e2a286f. Later commits changed how workers beat, how a master takes over, three verdicts, and the level of weighted nights. `hundred-cores.md` has a run with most of those.

## The finer rules

The manual states the rules that a user needs. These complete them.

- An agent that may run a server
  readies its memory while the input is listed, if `--weights` or an earlier model gives the size.

## The six runs

| Night | Seconds | Million rows/s in training | Log loss | Longest stall | Median step, slowest 1% |
| --- | --: | --: | --: | --: | --: |
| No faults | **110** | 151 | 0.37864 | 2.1 s | 2.1 s, 2.9 s |
| Faults | **127** | 121 | 0.37865 | 10.1 s | 2.1 s, 11.6 s |
| Warm start from a 35 GB model | 134 | 144 | 0.37866 | 6.7 s | 2.1 s, 4.1 s |
| Long-tailed | 144 | 112 | 0.12864 | 4.0 s | 2.4 s, 3.4 s |
| Long-tailed, faults | 158 | 96 | 0.12865 | 11.5 s | 2.4 s, 13.8 s |
| `count`, faults | 158 | 89 | | 3.7 s | 2.9 s, 4.9 s |
