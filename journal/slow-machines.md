# When moving off a slow machine pays

## The problem

On real one-core machines, which differ by up to twofold, every run moved a server or two in its first minute, with unknown benefit.
The rule had three flaws.

- **Its evidence says who is slowest, and not by how much.** Commits queue at the slowest replica, so they waited for one at a third
  of the speed 90% of the time, and might for one at nine tenths.
- **It knew neither the time left nor the cost of the copy.**
- **Any spare would do,** although servers get the best machines and the spares are the rest.

## Decision (6ea3d20)

Primaries also time how long each replica has anything left to sync. Beside a server at a third, the others were 0.21 to 0.50 as busy,
whether its disk, link or processor was slow. From that the master predicts the job's end if the server stays, hands over its lead, or moves.
The copy's 100 MB/s and the doubled load while it lasts come from `catch-up.md`. **None of this has run on real machines.**

What was wrong at first:

- **Preferring the lead by a margin.** A slow link then cost 27% for the rest of the run, beside a spare. The lead now wins only on its forecast,
  and a server whose heir sets the pace is considered again.
- **Believing the agents' measurements.** An equal spare measured half as fast, probably because the benchmark throttled it meanwhile, and the move came after 34 s.
  A difference now counts by its square root, unless the same measurement explains the laggard.

At the start, a disk's noisy rank could outweigh a processor half as fast again. Now only a disk under a third of the median counts.
Two gaps remain. The measurement takes milliseconds of processor time, so it misses time that a host steals. And servers are placed once enough of their agents have
reported and none has for 0.1 s, so a better machine may come too late.

A moved server's folder used to stay until the job ended. The master now has it deleted once the store lists a full set of in-sync disks without it.

## When the next server is nearly as slow

On the full night, two servers were 98% busy and the median one 69%. A move cost up to 40 s, and another server then set the same pace. The forecast
had allowed for that by supposing that up to a quarter of the servers would follow, 16 of them, each to a machine as good as the best of the four spares.
It now gives each follower a spare that exists, at that spare's speed, and adds the time to find it slow. Considering one move alone would be simpler, but two equally slow
servers would then both stay for ever. This is shown in a unit test only.

## A slow worker

Sixteen workers with 0.16 of a core each, and one with a quarter of that, beside an equal job. Cost in rows (and in CPU-seconds put to use); 4.7% is the least possible.

| Variant | 25 s job, median of 5 or 6 | 100 s job, one run |
| --- | --: | --: |
| Before | 10.6% (9.7%) | 6.6% (7.7%) |
| It counts its computing as its own time, and skips whenever it is behind (38d7b3e) | 12.7% (11.3%) | |
| **Steps also grow by at most 2.5 times** | 10.0% (9.5%) | 6.1% (5.2%) |
| By at most 1.25 times while behind; dropped | 9.2% (9.3%) | 5.4% (6.7%) |

These differences are within the noise, and the target of 6% is not shown to be met. Traces say more. Before, the others stalled every few seconds, in the one trace that we took; now they
stay at 99% of their ration, to the last split. What remains is one stall of about 1.5 s near the seventh step. The slow worker seems to overrate itself while everyone's steps
are growing. Sharing the workers' own speeds, in place of the job's lagging row count, should remove it.

## Crowded machines

After turns, 800 workers and 64 servers trained 60 million rows on 16 cores in 33 s, and replaced nobody. Nor did the full report storm replace a worker or a server.
A first try was in a scheduling group that got little more than one core. Its master had 3% of a core and did not answer status for the 100 s until we stopped it, but replaced nobody.

## What a slow machine costs 0.3.0

The commands are at the end of this page. The worker and the spread job ran on one 32-core machine at a load of 40 to 100, at 902ac51.

**A worker at a quarter of the speed** costs 4.6% of the rows (3.7-5.7, three rounds of 12 epochs), and 4.8% of the CPU-seconds put to use. Before the change below, on an older commit, it was 10.3% and 8.5%.

The stall near the seventh step was a slip of ours. A worker learns the job's rows from the reply that begins a step, and divided them by the length of that step and not of the one before. While steps grew 2.5 times, a slow worker
took the others for as slow as itself. In four pairs of 4-epoch jobs that differed only in this, the workers put 2.27 to 2.40 cores to use, against 1.99 to 2.15; 2.44 is the most possible.

**One of four servers falls to a third,** beside a spare. These figures are from a 32-core EPYC that ran only five or six such jobs, on half of its cores, with 60 million rows of input.

| What | It moves after | Cost from 20 s on, in each run | Before the changes below | Target of 10% |
| --- | --: | --: | --: | --- |
| Disk | 9 to 10 s | 4%, 1%, -1% | -3%, 1%, 0% | Met |
| Processor | 8 to 10 s | 7%, 4%, -6%, -2% | -22%, -1%, 12%, -4% | Met |
| Stopped for 0.2 s of every 0.3 | 9 to 10 s | 3%, 5%, -12%, -3% | -17%, 0%, 11%, -7% | Met |
| Link, 23 runs each | 6 to 13 s | Median 1%; three were over 10%: 11%, 19%, 75% | Median 3%; two were over: 11%, 12% | Met in the median |

The two columns of costs do not differ beyond their noise. On saturated links rows are counted in bursts of seconds, and four runs with no fault "cost" -15% to 12%. So the script now fits a line, where it took two points.
That and the quiet machine are probably why the earlier figures are gone: 11% and 27% for the link, and -7% to 33% for the processor, on a host whose load changed what a quota achieved by half.

What did change is the time from the fault until all replicas are in sync (`catch-up.md`). For the link it was 18.9 s (14.1-23.9), and over 20 s in 6 runs of 15. It is now 15.6 s (14.1-19.3), in the 14 runs that had a spare.
We did not shorten the 6 s for which a server must lag, since the false moves below would become more frequent.

**A move that gained nothing.** With only 5 million rows, read over and over, server 0 sends 1.4 times the bytes of the others, probably for the fingerprint's sample. On saturated links it was waited for alone 40 to 68% of the time.
The others seemed 0.3 to 0.8 as busy, where the bytes say 0.7. It moved in four runs of four, and used up the spare.

Primaries now report the bytes that they send, and a server's work is the greater of its shares of keys and of bytes.

| Rule | Verdict |
| --- | --- |
| Never blame a server with half as many bytes again, as for keys | It would miss 1.4. A lower limit would keep server 0 on a slow machine for good. |
| Blame it only if it sends less than it once did | It would miss a machine that is slow from the start. |
| **The forecast lets a server take its work along** | Not enough alone: 0.45 × 1.4 still promises a gain, because the queue exaggerates. |
| **Mild lag does not count against a server with a tenth more work** | The same rule already covered the neighbours of a repair. With both, nobody moved in four runs of four. |

The price is that such a server stays on a machine that is only mildly slow.

**Still open.** With 60 million rows, server 0 moved for nothing in 2 of the 38 quiet runs on limited links that had these rules. We kept no logs, so we do not know whether its work was under the tenth or its lag was severe.

- Once, it moved 3 s before the fault. That is the run of 75%. The slow server then led its shard and fed its successor, which was replaced as hung after 15 s.
- Once, it moved after the slow server had, and the only spare was the slow machine, which any severe lag made a spare again. Such a machine now takes only a process that lags as much as its own did. That is shown in a unit test only.

In a spread job of 8 shards on 32 machines whose quotas differed twofold and wandered by a quarter, nobody moved in 90 s (one run).

## What a slow machine cost 0.2.0

A worker at a quarter of the speed costs a 16-worker job of 100 s **6%** of its throughput (one run). A job of 25 s loses
10% (6-16%, six runs), since that worker holds the others up once, before it knows their speed. Perfect sharing would lose 4.7%.

When one of four servers falls to a third of its speed beside a spare machine, it [moves](../docs/reference/liveness.md#slow) after about 10 s.
These are 8 workers on one heavily loaded 32-core machine. A negative cost is noise in the speed before the fault.

| Falls to a third | Cost at first | Cost from 20 s on, in each run |
| --- | --: | --: |
| Disk, from 9 MB/s | 69% | 6% |
| Disk, from 4 MB/s | 50% | 22%, as the successor is still catching up |
| Processor, from an eighth of a core | 55-72% | 4%, -10% |
| Link, from 9 MB/s | 49-59% | 1%, -6%, -26% |

```sh
bench/slow_worker.py DATA/train --epochs 12    # 60 million rows; 3 for the short job.
bench/slow_server.py DATA/train disk --step-rows 65536
bench/slow_server.py DATA/train processor --step-rows 32768
bench/slow_server.py DATA/train stops --step-rows 32768
bench/slow_server.py DATA/train link    # Six of the 23 runs had --step-rows 65536.
```

## The finer rules

The manual states the rules that a user needs. These complete them.

Moving a server means copying its shards. So a large server is moved only once it has lagged for twice as long as that copy would take, or for 30 s if that is less.

Where workers have several threads, as in a `deep` job, no machine may have a free core. A slow server may then move to any machine without a server that would be no more crowded than its own. It prefers the one that loses least time to its host.

Agents also report *steal time*, which is the processor time that a virtual machine's host gives to other guests. If a primary's threads get under 40% of the time that they want, and workers are waiting, the primary hands its shard within seconds to the backup with the most time to spare. It gets the shard back after five minutes at the earliest, unless the new primary's machine has become the worse of the two.
