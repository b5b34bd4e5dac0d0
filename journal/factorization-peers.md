# Factorization beside its peers

The aim was twice the best peer's speed by the CPU-second, to the same RMSE. **It is missed**: we
run at about 0.8 of LIBMF. `docs/performance.md` has the current figures. Everything here ran on a
machine at load 70 to 330 on 32 cores, on 5 million generated ratings unless it says otherwise.

## Finding the bar

We first compared with scikit-surprise, found ourselves four times as fast (13.5 CPU-seconds against
56), and believed that LIBMF was not packaged. It is, inside R's `recosystem`.

| Peer | Best found | CPU-seconds |
| --- | --- | --: |
| LIBMF | 0.5197 in 6 epochs, rank 16, over 32 settings | 5.1-7.1 |
| scikit-surprise | 0.5214 in 8 epochs, one setting | 56 |
| Vowpal Wabbit 9.10, `--rank 8` | 0.5356 in 3 passes, over two settings | 33 |

Vowpal Wabbit was too far behind to tune further. LIBMF has no biases. On MovieLens its best was
0.8766 within 30 epochs, against our 0.866. I guessed that R's `scan` would load faster than LIBMF's
own reader; it was slower, and flattered us.

## Attempts

| Change | CPU-seconds | RMSE | Kept |
| --- | --: | --: | --- |
| Defaults as found: 24 workers, 160 windows | 13.3; later 16.8-17.3 | 0.520-0.525 | |
| 3 workers, so steps of 31,250 rows | 5.9-7.5 | 0.520-0.523 | The rule, yes |
| A direct path for ratings such as `3.75` | From 6% of the profile to 3% | | Yes |
| 2 epochs, 1 worker | 4.8 | 0.5226 | No: LIBMF also gets there sooner |
| 2 epochs, 1 worker, steps of 65,536 | 3.2 | 0.5302 | No |
| 640 windows (`step-size.md`), 3 workers | 10.4 | 0.5192 | |
| 640 windows, 1 worker: today's default | 7.9-8.6 | 0.5192 | Yes |
| 320 windows, 1 worker | 5.8 | 0.5192-0.5195 | No |

A step of 3,900 ratings names almost as many rows as it has ids, and each is pulled, pushed, logged
and applied three times. So a worker is now added for each 20 million ratings, not 250,000. That
gives up parallelism: the job above takes over 5 s on the busy machine, and `--workers` may shorten
it on an idle one.

A lone worker's reads are barely stale, so I expected that half the windows would cost nothing. Over
40 seeds (500,000 ratings, 4 epochs) the worst RMSE rose from 0.5199 to 0.5235. That is the tail for
which 640 were chosen, and the saving does not reach the aim.

## What bounds it

`perf`, 3 workers, steps of 31,250:

| Share | Where |
| --: | --- |
| 30% | The servers' tables: finding, adding, reading and closing windows, mostly on three copies |
| 25% | The kernel: sockets, synced writes, page faults |
| 15% | Parsing, once for each epoch |
| 7% | Copying and clearing memory |
| 7% | Numbering a step's ids and computing its gradients |
| 4% | Starting processes |

The learning itself takes about 0.5 CPU-seconds, against LIBMF's 2 to 3. The rest follows the rows moved, and
so the number of windows. Twice LIBMF is about 3 CPU-seconds in all, which we only approached by
giving up RMSE. Not tried: workers that make many updates locally in one large step and push the
difference, or steps that start small and grow once the factors have left their noise.
