# Repeated nights: one fingerprint, built while training

A night must not be trained twice into the published model, and a new night must not be taken for a repeat.

[A later decision](row-ids.md) added `--id`, and removed the rules below for recurring totals, optional columns and the nights of 0.2.0.

## The problem

Release 0.2.0 tried to decide this before training, without reading the night. Each way of looking at part of it had a hole, and each hole got another hash.

| It knew a file by | Failed when |
| --- | --- |
| Name | `logs/today/` is rewritten every night. |
| Name, size and time | A retry downloads the night again. |
| Size and both ends | Labels corrected from 0 to 1 keep the size, and often the ends. |
| Those, and 256 MiB of blocks | The blocks often missed 20 corrected labels. Log rotation gzips the file. |
| Its name and first 16 KiB, to catch a file that has grown | A header is longer than that: new rows at the same path were refused. |
| Its first 64 rows; all its rows, up to 256 MiB a night | A large day is written again in another order: 1.5 million rows of Parquet were trained twice, with exit code 0. |

That came to five kinds of match in three regimes of size. The journal of the time rejected hashing in the workers, because it is on the critical path and a rerun
would have to read everything. The first turns out to be cheap. The second is true, and is the price: a *copy* of a night now costs a night's training before it is
recognized. An untouched night, which is what a scheduler's retry brings, is still known at once by place, size and stamp, [except on a web server](bugs/same-size-and-time-change-missed.md).

## How the fingerprint travels

Only the last option was built. The others were ruled out by reasoning.

| Path | Why not |
| --- | --- |
| In workers' reports to the master | Reports are snapshots, and a killed attempt's last one is lost. The master's packets are the scarcest resource of a large job. |
| A file for each split | Idempotent, but a new attempt would have to parse the part of the split that it now skips, and a one-core master would read up to 100,000 files. |
| A sparse integer matrix | Exactly once for free, but every model kind, the export, `dump`, the readers and the warm start would need an exception for it. |
| **A trailer on the step, added up in shard 0's ledger** | It is logged, replicated, redone and snapshotted with the step, as the sums of labels are. Shard 0 writes the result beside its part. |

The usual sketch keeps the k lowest hashes. Each of 800 workers would then send its own k, and send more as they improved. Instead `train` fixes the bound from its estimate
of the rows, so a worker keeps no state, the whole job sends about 8,000 sampled hashes, and everything is a sum. A file's sum of hashes has 128 bits, so it divides exactly by the epochs.
If the rows tallied differ from the rows trained, as with a custom worker that reads by itself, the night has no fingerprint.

Held-out splits are scored whole by one attempt, so their tallies come with their scores.

## What is hashed

The text of a line has more in it, but differs between separators and does not exist in Parquet. Features are hashes already, so a row's hash is their sum, mixed once.
Each column's empty feature is subtracted, so that a column which the model gained later does not hide an old night.

A column that passes with time is one feature to the model. But whether it passes depends on the order of the rows, so a shuffled day would get other hashes, and it is often all that
tells two nights apart. The worker therefore encodes it, hashes it, and then empties it. Jobs with such a column pay for parsing it.

The cost, from `perf record -e cpu-clock` over `input_bench --tally --repeats 10` on two million rows of `generate clicks`, with 39 columns. The machine, an AMD EPYC with AVX-512,
was overloaded and reading alone varied from 98 to 147 ns a row, so trust the shares.

| Adding the columns | ns a row | Of the time to read and parse it |
| --- | --: | --: |
| One plain loop, which GCC 12 turned into single loads (one run) | 14 | 10% |
| A call for each column (three runs) | 7.9-9.8 | 7% |
| **Four columns a pass** (three runs) | 6.1-7.0 | 6% |

What remains is mostly loading the features again. A parser that adds each one as it makes it would save that.

## Overlap or chance

The sum says whether two sets of rows are equal. Whether they overlap is harder, because encoded rows recur: two honest nights of 1.5 million rows over three million possible ones
share a large part of them. Release 0.2.0 gave up unless 95% of a night's rows differed.

The nights themselves show the chance. Take the sampled rows that come exactly twice in both nights together. If a row comes at the rates a and b in them, it falls once in each with
weight ab, and twice in one with weights a²/2 and b²/2. By Cauchy and Schwarz, the number in both is at most 2 √(twice in the first × twice in the second), for any two distributions and any sizes.
What exceeds that was repeated. The one test serves two nights, a file and a night, two files, and held-out rows. Its margins are three standard errors on each count under the root, and five
on the count in both, since a night makes thousands of such tests. So it takes 22 sampled rows in common at the least.

Three kinds of log break the assumption that rows are drawn independently:

| Log | What happens | Rule |
| --- | --- | --- |
| A handful of kinds of rows | No row comes only twice. | The same test on runs of 16 rows. It needs the order, but costs one shift and add. |
| A row for each user | Nearly all unclicked rows recur, and none twice in a night. | Clicked rows must recur at least half as often as the rest. |
| Totals, and ratings | The same, with clicks too. | 90% must recur, not a fifth. This threshold is 0.2.0's, and no real month of such logs was at hand to try it on. |

Two files of one night are copies at two thirds. The first guess, 90%, missed the cut-off copy of one hour in 24: both files are read in pieces, and a run that spans two pieces is never seen.

A file too small to be sampled is known by its own sum. Quiet hours have equal sums by chance, so that counts only if the file has about 20 different rows, which a 64-bit mask of its hashes shows.

That fixed 20 was a step back, which the audit found: a copy of one of 1,100 two-row files was trained twice, where 0.2.0 refused it, and the test had been given larger files.
A file can equal another by chance only if all its rows are of kinds that recur. With a share r of such rows in the sample, and F files, k different rows are now enough once
F r^k is under 1/100. Logs with ids need 2, and logs of few kinds still need 20.

## Small parts, other columns and corrected files

Three faults remained, each with exit code 0 or a misleading message.

| Fault | Cause | Rule |
| --- | --- | --- |
| A grown or cut-off file that is under 1% of its night | 4,096 sampled rows, of which 22 must be in common | 256 for each file, from 16,384 to 65,536. A night's sample is thinned to 8,192 hashes after a week. |
| 15% of tonight's one file was last night's | The overlap had to be a fifth, lest users with a daily habit pass for a repeat | Habits repeat rows but seldom clicks. With ten sampled clicks in common, 0.5% is enough. Held-out rows keep the fifth. |
| A copy with another `--ignore`, or a day written again with a new column | Every row's hash changes | Twelve columns are also summed, each by itself, over the clicked rows. Nights with as many rows and the same sums in their common columns are one. |
| After a correction, the refusal named only the untouched file | A file's identity was one hash | Half of it is now the hash of the place alone. |

**Wrong guess:** that habits seldom repeat clicks. In logs with at most one row for each user, and clicks that some users make far more often than others, 6 of 18 sites were then refused, all with 10% or 25% clicks.
But a habit also comes back with the *other* label, in both directions, which a repeated or a corrected row does not. So a row's label is now only one bit of its hash, and a night
that has such flips beyond chance, and half as many as it has clicks in common, is compared by its digests alone. None of the 18 is refused now, nor any of four nights cut from each public sample.

For other columns we did not build these:

| Option | Why not |
| --- | --- |
| Hash ignored columns too | They would have to be read, and `--ignore` is how Parquet's structs and wide texts are left unread. |
| Sum each column over all rows | A second pass over every feature, where clicks are a few percent of the rows. |
| Sums for each file | They would find a part of a night too, but take 115,000 entries at 9,600 files. |
| Runs of labels alone | They need the order, and some 500 rows in a piece. |

## New nights that are still refused

**Sorted nights of few kinds of rows.** Where one kind ends and the next begins, the same 15 runs come once in every night, as they would in a repeat. These ways out were ruled out by reasoning:

| Option | Why not |
| --- | --- |
| Ask for more of the clicks in common | At about one click for each kind, new nights have some 60% of them in common by chance, and some 75% of their runs. |
| Ask for more of the runs in common | In 20 simulated pairs of nights, new ones shared 54 to 65% of the runs that come once, and those with a tenth repeated 59 to 69%. |
| Compare no runs if the input is sorted | A log that is sorted by its visits' ids has equal rows together too, and an overlap of two such logs shows only in runs. |
| Leave out runs of few kinds | [Tried, and undone.](bugs/session-rows-trained-twice.md) |

**Grown files of 0.2.0's first job**, trained from nothing, unless they are [proven to have doubled](bugs/grown-old-night-needs-fresh.md). A new night counts as a correction if 90% of the rows are the same, but 0.2.0 counted rows only up to 256 MiB, and an estimate for archives can be twice too high.
A wrong pass [replaces the later nights](bugs/upgraded-first-command-loses-series.md), while the refusal loses nothing, and `--fresh` is needed only once.
The same goes for another window of over 1,000 files: 0.2.0 hashed the rows of only a sample of them, so any other file may be new, or an old one that was compressed.

**Other clicks of the same users, after a night of 0.2.0.** Its sketch does not say which rows were clicks. A new night and a repeat with a few new rows leave the same share of it in common.

## What is missed

- A part of a file that is under 22 sampled rows: at 9,600 files, anything less than three of them, unless a whole file is repeated.
- A whole night of few kinds of rows is known in any order, but a shuffled *part* of one is not. Nothing could tell it from new rows. That was so before, too.
- A *part* of a night that comes again in other files *and* with other columns.
- `copies` and `held-out-overlap` used to refuse before training. Only a held-out file at the very place of a training file still does.

## What is found

| Found | If |
| --- | --- |
| The same night | Always. |
| The same file, in two nights or twice in one | It is among the latest 4 million files, and has too many different rows for chance: from 2 where rows never recur, to about 20. |
| Rows of one of the latest 100 nights | 22 of them are sampled, which is 0.03% to 0.13% of the larger side for a week, and then 0.5%. They are a fifth of a file or of the smaller side, or 0.5% with ten sampled clicks. Shuffled rows must also stand out from those that recur by chance, and be 90% if they are ratings or have trials. |
| Held-out rows | A fifth of them are in `--data`, [whatever its size](bugs/few-held-out-rows-unnoticed.md). Or they are a fifth of a file or of the smaller side, and 1% of the larger. |
| Part of another file of the night | That is two thirds of the smaller file, and 22 sampled rows. |

## The finer rules

The manual states the rules that a user needs. These complete them.

- After a change of columns `train` still recognizes a whole night, or a whole file if only the keys of `key=value` folders have changed their role.
- A night that release 0.2.0 trained, or whose job an earlier release began, has no fingerprint, and is known by the hashes that 0.2.0 used. To compare with those, `train` first reads both ends of every file, and up to 256 MiB of rows.
  Of a larger night they cover only the first rows of each file, so a file that they cannot prove whole exits 2, even if it is untouched.
  They do not tell which rows were clicks, so a new night that shares 90% of its rows with such a night, or a fifth of its runs of 32 rows, needs `--accept overlap`.

A night keeps only a sample of its rows, because catching every repeated row would take 8 stored bytes for each.
