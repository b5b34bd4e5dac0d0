# Restart points in archives

692b20d refused an archive of over 2 GiB of text, because a new attempt had to decompress it from the start, and the other tasks might be
waiting for it. Criteo's days are archives of about 15 GB. One worker also had to read each archive alone, so with drift, an archive that
held a third of the night was still being read when the rest had ended. The model then predicted 10 to 14% too many clicks.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Cut only between gzip members or zstd frames | `gzip` and `zstd` write a single one by default. |
| Unpack or repack the archive first | Needs room for a second copy of the input. |
| Workers save points as they read | No first pass, but still one reader for each archive: 24 of 800 workers would have work. |
| Find gzip blocks by guessing | Has no counterpart in zstd, and cannot tell whether a line is inside quotes. |
| **One pass at submission that saves the decoder's state** | Chosen. The plan stays fixed, so cursors, grants and the master are unchanged. |

The pass also runs the record scanner, so each point knows where the next record starts and on which line, and it verifies the checksums.
`src/input/archive/zstd_blocks.h` explains how libzstd is restarted inside a frame, which it does not support by itself.

A point's state is a window of text: about 12 kB compressed for gzip, 0.3 MB for `zstd -1`, and 48 MB for `--long=27`. That is too much for
the store, so the states go to one file in the output folder, the one place that every machine must reach. Losing it costs only time.

## What it costs

One archive of 3.2 GB of text took 4 to 8 s, on a machine at load 55. So 24 of Criteo's days, 16 at a time, should take a few minutes if the
submitting machine's link keeps up; that was not run. Small archives are left alone, since one machine would otherwise read the whole night
before 800 workers could start. A night of many archives that are each over 2 GiB does pay that. Having the workers make the index would
mend it, at the price of a plan that changes while the job runs.

Three `count` jobs over such archives (gzip, zstd, and zstd with a long window), each with three workers killed, gave the same 2,070,209 counts.
With drift and a third of the night in one archive, calibration is now 1.003 to 1.012.

## The cost as built

| 3.2 GB of Criteo text | Archive | The first pass | Restart points | Longest stall with 3 workers killed |
| --- | --: | --: | --: | --: |
| `gzip -1` | 1.4 GB | 7 s | 1 MB | 0.2 s |
| `zstd -1` | 1.1 GB | 4 s | 26 MB | 0.3 s |
| `zstd -1 --long=27` | 1.1 GB | 8 s | 238 MB | 0.1 s |

These are single `count` jobs with 4 workers on a busy 32-core machine. 

In 0.3.0 an archive gets restart points if it has over 2 GiB of text, or if a few archives must be mixed or shared over several epochs.
A local one also gets them if it has over a twelfth of the input or would leave workers idle, and remote ones if the largest is over a third of the input.

## Past 32 bits

`bench/huge_archive.py --compressor CMD` makes one gzip member or zstd frame of 6 GiB, and kills a worker at 30, 50, 70 and 80% of the rows, the
last two beyond 4 GiB of the archive. Every block of 100,000 rows had its exact count, and a click model its exact number of rows. Nothing had to be mended.

| Compressor | Archive | Text | Rows | Whole job: `count`, `lr` | Longest stall of any task |
| --- | --: | --: | --: | --: | --: |
| `pigz -1` | 6.4 GB | 25 GB | 96,000,000 | 41 s, 48 s | 1.1 s |
| `zstd -1` | 6.4 GB | 32 GB | 122,600,000 | 31 s, 29 s | 0.7 s |

These are single runs from a local disk, with 3 workers on a 32-core machine at a load of over 100.

## The finer rules

The manual states the rules that a user needs. These complete them.

`train` makes the first pass for these archives:

- Up to 32 archives that each hold over 2 MiB of text.
- Any archive that holds over 2 GiB of text.
- All archives, if the input must be mixed and each archive is sorted within itself.

Given many large archives, `train` first reads only one. If that one's rows have no order of their own, it takes the first rows of the others as its sample, and skips the pass for sampling them.
