# Comparing models by slice, and one archive on all cores

`eval A B --by` was refused, `--by` took one column, and nothing measured the order within a request. Times are from a shared machine at a load of 100 to 160, on a million rows of `generate ads`.

## Slices

Slices were summed while the files were read, and a comparison kept its records. Buckets of equal size, an AUC within groups and a standard error for each slice all need the records, so now everything is computed from those, and `GroupedSums` is gone. The price is memory for a plain `--by` of few values, which had needed none for each row.

| Buckets of numbers | Verdict |
| --- | --- |
| Powers of two | Not built. They need no pass, but ages of 18 to 80 would get three buckets. |
| Tenths of numbers rounded to two digits, while reading | Not built. A latitude of 51.3 to 51.7 would get one. |
| **Tenths of the exact values** | Chosen. A value as common as 0 gets a bucket of its own. |

A column is a number if the model reads it as one. Looking at the values would have put numeric ids in buckets.

`--by X,Y` gives combinations, since two commands give each column alone, and no command would give the reverse. The AUC within groups is a plain mean. Weighting by rows lets a few heavy users decide it.

The worst gap was a column of 464,000 values: 10.8 s of processor time, as before this work (10.9). Of that, 61% walked the 4,096 bins of nearly empty histograms. Skipping empty runs brought it to 4.3 s, with the same bits.

Kept texts used to last until the process ended, which `predict --with` on an id, or `evaluate` in a notebook, could not afford. A `TextKeeper` now frees them with their split. Freeing them with each batch would be wrong, since a reader may keep a feature from batch to batch. One huge archive is one split, so it still keeps all of its ids.

## One archive

It was still slow: `eval` of `deep` took 3.2 s on one core, where plain text took 1.5.

| Option | Verdict |
| --- | --- |
| Find restart points, as `train` does | Not built. It decompresses twice, and prints nothing during the first pass. |
| **Threads take turns at the split's reader** | Chosen. One more decompresses ahead. Results are added in order, so they keep their bits. |

Only the earliest unfinished split gets helpers, so there are never more than twice the usual threads.

| `eval` of one gzip file, seconds (processors') | Before | After |
| --- | --- | --- |
| `deep`, any free core | 3.2 (3.1) | 1.4 (3.5), as for plain text |
| `lr`, any free core | 1.1 (1.0) | 0.9 (1.1) |
| `deep`, 10 million rows, three cores | 28 (28) | 17 (35) |

It costs 7 to 25% more processor time. One thread parses and one decompresses, so `lr`, which does little else, gains little. An idle machine with many cores was not measured.

## Two trials in one folder

Two local `--no-publish` jobs both wanted `MODEL.state`. Taking the first free folder would let a later trial discard an interrupted one. So a trial's folder is named after its options. One that an earlier release left in `MODEL.state` is recognised by its options, and resumed there. A failed trial's folder stays until it is resumed or removed.

## The finer rules

The manual states the rules that a user needs. These complete them.

- `eval` and `predict` use up to 16 threads, even for a single compressed file.
- In `explain`, columns that say the same thing divide one share between them. With `--row`, two values that interact get half of their term each.
- `DIFFERENCE` compares two models' outputs of the same name. For both, an amount is cut to the wider of their ranges.
- `ERROR` is the standard error of the difference. Neighbouring rows of a log are alike, so it treats each of 200 runs of rows as one observation, and tends to be a little high.
- With `--by`, `--group` or several models, `eval` keeps some bytes for every row in memory. Two models with one output take about 25 bytes a row. Each column of `--by` adds 10, and `--group` adds 40. Each different value of a `--by`, `--group` or `--with` column also takes up to 100 bytes. For `--group` and `--with`, those are freed after each file, or part of a file.
