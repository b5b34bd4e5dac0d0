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
