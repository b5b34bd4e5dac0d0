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
