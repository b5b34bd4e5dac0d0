# What the fixes of 0.3.0 cost

Each file in [bugs](bugs) names its own cost. This is their sum, from 9f74fe1 to c770043, on an idle AMD EPYC of 32 cores.
The two commits ran alternately, four times each after a warm-up, with 8 workers and 4 servers on one machine. Figures are medians, with the range.

| Job | Seconds before | After | CPU-seconds before | After |
| --- | --- | --- | --- | --- |
| `lr`, a first night of 24 million rows | 1.77 (1.73-1.78) | 1.86 (1.75-1.91) | 16.5 | 16.9 |
| The next night, with 2 million held-out rows in gzip | 4.09 (4.00-4.12) | 6.00 (5.94-6.32) | 26.3 | 31.5 |
| That command again, with nothing to do | 0.16 (0.15-0.17) | 0.18 (0.15-0.19) | 0.27 | 0.33 |
| `mf`, 4 million ratings | 1.38 (1.32-1.44) | 1.47 (1.39-1.51) | 5.5 | 5.5 |

```sh
nightjar generate clicks --out logs --rows 48000000 --files 32 --test-rows 2000000  # Half for each night.
nightjar train --format criteo --workers 8 --servers 4 --init m --out m --data NIGHT
```

The readers' checks and the verifying of a new model are within the noise at this size. The warm night takes 47% longer. Two fixes add to it, and were not timed apart:
a warm start thins fewer pushes, so that [weights in use do not expire](bugs/weekday-weights-expire.md), and the comparison [reads held-out archives to their end](bugs/comparison-reads-only-start.md).

The later fixes, from 317b653 to a127e0c, were timed in the same way. Together the jobs take 1.3% longer:

| Job | Seconds before | After |
| --- | --- | --- |
| The first night | 1.92 (1.84-2.06) | 2.04 (1.91-2.06) |
| The next night | 6.19 (5.97-6.39) | 6.34 (6.14-6.64) |
| That command again | 0.19 (0.16-0.21) | 0.23 (0.19-0.24) |
| All 48 million rows in steps of 262,144 | 3.90 (3.83-4.09) | 4.01 (3.92-4.06) |
| `mf` | 1.58 (1.50-1.68) | 1.56 (1.50-1.64) |

So were the last, from 99f2ece to f08cc22. Only the ids take longer, by 12%, most likely since [their zeros are now read](leading-zeros.md).

| Job | Seconds before | After |
| --- | --- | --- |
| The first night | 1.91 (1.82-1.94) | 1.88 (1.83-1.91) |
| The next night, with held-out rows in plain text | 2.58 (2.56-2.65) | 2.52 (2.41-2.61) |
| All 48 million rows in steps of 262,144 | 3.79 (3.64-4.37) | 3.77 (3.64-3.99) |
| `mf` | 1.51 (1.41-1.65) | 1.51 (1.48-1.64) |
| A CSV of 6 million rows and 12 numeric ids, all `--categorical` | 1.25 (1.23-1.29) | 1.40 (1.40-1.43) |

Not measured: the reading of a night's files where 0.2.0 began the series, the copy of a read-only parent, and the master's reading of a model of 4 billion weights before it publishes.

## After 0.3.0

b86985e against 2989df25, which has the new folders, the core's opaque counters and the fixes of wrong answers. They ran alternately on 32 AMD EPYC cores, five times each after a warm-up.
Together the jobs take 0.98 times as long (17.2 to 20.4 s, against 17.5 to 19.2), and 0.97 times the CPU. Held-out losses agree within 0.0001. Figures are medians.

| `bench/whole_jobs.py --scale 0.5` | Seconds before | After | CPU-seconds before | After |
| --- | --: | --: | --: | --: |
| `text` | 2.36 | 2.42 | 21.8 | 21.7 |
| `zstd` | 3.22 | 3.09 | 32.0 | 29.5 |
| `parquet` | 2.86 | 2.73 | 26.6 | 25.0 |
| `csv` | 1.50 | 1.52 | 8.8 | 8.6 |
| `small` | 1.13 | 1.11 | 4.9 | 4.8 |
| `fm` | 3.12 | 3.09 | 24.6 | 24.9 |
| `count` | 1.35 | 1.27 | 8.0 | 7.5 |
| `mf` | 2.43 | 2.53 | 5.3 | 5.4 |

An earlier comparison, with 656eb1c6 on a noisier host, gave 1.03 (20.8 to 26.7 s, against 19.7 to 24.5). Lists and `libsvm` were not timed.

## Counted hours, slow disks and surveys of links

ca09daa0 against 0b50cb28, alternately on 32 AMD EPYC cores. Each cell is the median and the range, in seconds. The last pair of the first three rows ran on a busy host.

| Job | Runs | Before | After |
| --- | --: | --- | --- |
| `lr` on 8 million generated ads | 4 | 1.79 (1.74-1.90) | 1.85 (1.74-2.54) |
| `deep` on the same | 4 | 15.2 (15.0-17.4) | 14.8 (14.4-20.4) |
| `lr` on 24 hourly files of a million rows, whose hours are now counted | 4 | 1.38 (1.35-2.65) | 1.46 (1.34-2.39) |
| The stall of `bench/two_replicas_lost.py`, with 1.2 GB on each server | 3 | 2.34 (2.32-5.76) | 2.58 (2.31-2.59) |

The three jobs together take the same CPU time, and the two held-out losses agree within 0.0001. Not timed: warm starts, networks large enough to have their spans cut, and the added reading of input by the checks of repeats.

All fixes of PyTorch modules were timed likewise, from 5fde0656 to 0b50cb28, three times each. `bench/pytorch.py` with 2 million rows and 8 workers took 26.9 s (26.0-28.9) before, and 26.8 s (26.3-27.2) after. Its CPU time went from 72.4 to 69.9 s, and all losses lay between 0.1205 and 0.1207.

## Warm starts, over the whole round

5fde0656 against 94d1f950, alternately on 32 AMD EPYC cores, four times each after a warm-up. Together the jobs take 0.99 times as long, and 0.99 times the CPU. Each cell is the median and the range, in seconds.

| Generated clicks as CSV, 8 workers and 4 servers | Before | After |
| --- | --- | --- |
| `lr`, a first night of 12 million rows | 1.88 (1.75-1.96) | 1.81 (1.73-1.90) |
| Its next night | 2.21 (2.13-2.60) | 2.18 (2.09-2.26) |
| The first night, where half the files lack a column | 1.89 (1.71-2.07) | 1.82 (1.76-1.89) |
| Its next night | 2.29 (2.17-2.44) | 2.18 (2.06-2.37) |
| `deep`, a first night of a million rows | 8.99 (8.62-9.32) | 8.89 (8.17-9.51) |
| Its next night | 9.06 (8.67-9.42) | 9.21 (8.96-9.94) |
