# The worker's time, and its pace

The machine was busy throughout (load 80 to 200 on 32 cores), so compare figures only within a table.

## Numbering a step's keys

`perf` on a real job, 12 workers, steps of 32,768 rows, nanoseconds a row:

| Design | Numbering | Whole job |
| --- | --: | --: |
| A table for each column, filled as rows are parsed ("Add the built-in trainers and a job's defaults") | 247 | 954 |
| Store 32-bit keys, then number one column at a time in one table | 31 + 112 | 835 |
| The same, prefetching the next run of keys (chosen) | 29 + 90 | 794 |

We expected the first to win, as it writes nothing twice. But 39 tables take over 2 MB, and each chunk
of text pushed them out of the cache. Margins take another 22 ns and gradients 27, four columns at a time.

The lookup loop has no branch, and leaves misses to a second pass. Recording them as bits instead of a
list of indices made no difference that we could tell from the noise. Gather instructions were not tried.

## Slow workers

A worker at a quarter of the speed must take a quarter of the rows, and perfect sharing still loses
4.7% of 16. `bench/slow_worker.py` measures this, but on the busy machine its rounds ran from −76% to
+37%. So we compared rules in a throwaway timing model: 16 workers, staleness 3, a fixed cost of 3% of
a step, and 15% jitter. Throughput is in workers.

| Rule | All equal | Mean step, all equal | One slow |
| --- | --: | --: | --: |
| Fixed steps | 15.7 | 100% | 3.9 |
| Shrink while others wait for this task, else grow ("Fit the defaults to the input's shape...") | 12.4 | 11% | 11.6 |
| The same, only when half of the others wait | 13.5 | 16% | 11.1 |
| Own speed over the job's average, times 0.95 | 15.9 | 95% | 14.0 |
| The same, times 0.5 while half of the others wait (chosen, with 0.92) | 15.9 | 95% | 15.0 |

Rules that react to waiting are a ratchet: some task is always last, so all of them shrink in turn. The
job's saved rows, which every reply now carries, give a fixed point to compare with. The model puts the
cost at 5.1% with 2% jitter and 5.7% with 15%, which is just over the 5% that we aim for.

The model was too kind. On a quiet machine the real cost was 15% (median of 12 rounds, −4% to 20%), and 8% on another
(9 rounds, −3% to 12%). The model's slow worker runs evenly, while a real one gets its core in bursts. We tried giving it
time to spare, in single 3 s rounds:

| Change | Median cost of 6 rounds | Range |
| --- | --: | --: |
| Quota × 0.6 when below 0.6 of a step | 6.5% | −3% to 15% |
| Quota × 0.3 | 0.8% | −3% to 17% |
| Staleness 8 | 7.5% | 4% to 13% |
| Quota × 0.6 and staleness 8 | 6.0% | −2% to 11% |

A cost of 0.8% is below what is possible, and the undisturbed rate was lower with × 0.3, so it probably slows healthy workers too.
We built × 0.6 (commit 2365d1c) and ran it in turn with the old rule: 5.3% (−2.0 to 6.4) against 8.1% (2.6 to 10.5), medians of three runs.
That is within the old rule's spread, so we took it back. It deserves longer rounds.
