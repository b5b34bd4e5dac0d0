# Workers and threads on one machine

**The problem.** 40 million rows on 32 cores kept 8 to 12 of them busy. Three quarters of the cores went to three workers of eight threads, as if those threads never waited.
But the job may have only 133,000 rows in flight, so a worker computes a step, and then waits while it is saved and the next is pulled. Between spans it pushes and pulls on one thread.
Speed is rows in flight over the length of a trip, and computing was 52 ms of a trip of 67. So a step should get more threads while it is computed, and another worker should use those cores while it is not.

One run each on 32 AMD cores without AVX-512, with [whole numbers](whole-numbers.md) and the servers' threads. The times include about a second of `eval`.

| Workers × threads | Servers | Rows a step | Seconds | CPU-seconds |
| --- | --: | --: | --: | --: |
| 3 × 8, the old default | 3 | 32,768 | 32.0 | 392 |
| 4 × 8, with standing turns | 6 | 11,000 | 27.1 | 431 |
| 6 × 12 | 6 | 22,222 | 23.6 | 466 |

**The rule.** Two cores are left for parsing and serving, each other core gets two threads, and a worker has at most 12. That gives 5 × 12 on 32 cores, 2 × 6 on eight, and no change on two or four.
A small job still gets only one thread for 768 rows of a step. Clusters keep their rule, since their large jobs have standing turns and do not wait in this way.

## Beside release 0.5.0

The same kind of machine, quiet, with `generate ads --seed 5` in zstd and default settings. The builds ran in turn. The new one, 0b2b7329, also has the servers' threads and the coarse slow lane, so this compares all of them together.

| Cores, rows, runs | Seconds: a77cfe63; now | CPU-seconds | Held-out loss |
| --- | --- | --- | --- |
| **32, 40 million, three** | **48.3 (46.2-54.2); 20.6 (20.0-21.9)** | 587; 392 | 0.12581-0.12588; 0.12586-0.12588 |
| 8, 10 million, one | 24.4; 14.7 | 127; 89 | 0.12659; 0.12655 |
| 32, a million, one | 7.6; 6.5 | 25; 20 | 0.13022; 0.13013 |
| 8, a million, one | 6.9; 5.5 | 23; 20 | 0.12994; 0.13010 |
| 2, a million, one | 11.7; 9.6 | 20; 16 | 0.12992; 0.13015 |

So the target of half the time is met, on a processor without AVX-512. Runs of a million rows differ by 0.15% among themselves. Not run: 40 million rows on two and on eight cores, and 400 million.

Other shapes gained nothing, in one run each: 6 × 12 took 20.6 s and 434 CPU-seconds, 4 × 16 took 21.1 s and 409, and three servers for five took 22.7 s and 388.

## What binds now

392 CPU-seconds on 32 cores would take 12.3 s. Planning and the end take 1.8 s, and training keeps about 21 cores busy.
A trip takes 55 ms, of which computing is 32, the pull 11 and replication 9. A worker computes half of the time, waits 31% for a turn, and 18% for reads.
So arithmetic still binds first. More threads shorten it little, 32 ms to 28, which suggests that the 32 cores are pairs of hyperthreads. The rest needs a shorter trip, or more rows in flight, which costs loss.

A million rows make 600 steps, each of which waits for a turn, a sync and replication. Cores hardly matter there.
