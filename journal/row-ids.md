# Rows are known by `--id`, and a series that needs ids is refused without them

## The problem

[The fingerprint](repeated-nights.md) asks whether two nights share more equal rows than chance explains. That works for impressions, and it failed for two kinds of log, through three rounds of fixes.

- **Totals.** Every night has a row for each page, and a quarter of them equal last night's by chance. `recurring_totals.cc` learnt each series' usual agreement with three measures, in 226 lines. It found a sixth of a night and missed a twentieth, and it refused weekly plans until they had been accepted.
- **Files that differ in their columns.** A row that comes again with one more column has another hash. Six scripts trained such rows twice. [Comparing only the common columns](bugs/optional-column-hides-whole-file.md) found them, and refused ordinary nights.

Both are undecidable from the rows. If tonight's row equals an old one in the columns that both have, then either it was sent again, or the same user did the same thing again. `lasting-labels-taken-for-repeat.py` is the second world, and the control of `few-recurring-totals-repeated.py` can draw the very file of its bug.

## The decision

`--id A,B` names the columns that identify a row. Between two nights with the same `--id`, ids alone decide. A job with `--init` that has totals, or files that differ in their columns, is refused as `uncompared` until it gives `--id` or accepts that. The detectors for those two cases are deleted. Every other series is judged as before.

### Ids beside the fingerprint, and not in its place

The prototype hashed the id columns in place of the features. We keep both.

| Design | Outcome |
| --- | --- |
| The id replaces the row's hash | A corrected night has the same ids, so it would pass as "already trained" with exit code 0. A series that takes ids midway could not be compared with any earlier night. An id would have to be a feature. |
| **A second sample and digest, of ids** | Equal ids and equal rows are a copy, which exits 0. Equal ids alone are a correction, which exits 2. Earlier nights are compared as they always were. It costs up to 8 bytes for each sampled id and each file, and nothing without `--id`. |

The workers read each id column as one more text column, which the reader takes out again before a trainer sees the rows. So an id may be an ignored column, a folder's key, or a further field of a ratings file, and it does not depend on the column's type. Its text is brought to one spelling first. Without that, a move from CSV to Parquet would turn `2027-01-31T05:00:00Z` into another id and hide every repeat. Merging two spellings can only cause a refusal, so the rule errs that way.

On 2.4 million rows of CSV with an ignored id of 24 characters, a whole `lr` job took 1.75, 1.78 and 1.75 CPU-seconds without `--id`, and 1.93, 1.96 and 1.86 with it, run alternately on a loaded machine. That is about 65 ns a row. Ids take the parser's general path, and no effort went into their speed.

### The bound

A night keeps the ids that hash below a bound, and those are the same ids in every night. With k of the larger night's ids kept and a share r of it repeated, the chance of a miss is (1 - r)^k. For k = 16,384 and r = 0.05%, that is 1 in 3,600. Each file also has a digest of all its ids, so a whole file is never missed. To keep every id would take 8 bytes a row, or 8 GB for each night of a billion rows.

### A series that changes

| Case | Rule | Why |
| --- | --- | --- |
| An ordinary series takes `--id` | No objection | Its earlier nights lose nothing. |
| A series of totals or uneven files takes `--id` | `uncompared`, once | Its earlier nights have no ids, and their detector is gone. |
| `--id` changes or is dropped | `uncompared`, once | A forgotten option must not end the certainty without a word. |
| The columns change under one `--id` | Nothing is read twice | Ids do not depend on the other columns. |
| The earlier nights falsely refuse new ones | `--accept overlap,uncompared`, once | That drops their samples. Otherwise `--id` would not help for as long as they are remembered. |

"Once" is one number in the history: how many of its nights the user has waived. The refusal comes on a series' first night too, so that a new series never has a night without ids.

### An id that does not name a row

An id that is too coarse can only cause refusals, provided that it is noticed. Three tests raise `copies`: a duplicate among the first 4,096 rows, before training; a duplicate in the sample; and a sample that is six standard errors smaller than so many different ids would give. Our first design lacked the third. A constant id, such as `--id dt` alone, is one hash, which a large night's sample almost never holds. The sample would have been empty, and every partial repeat missed.

An id that is too fine, such as a UUID that each export draws anew, hides repeats. We considered keeping the test for equal files as a second line. It would refuse a day whose totals really equal yesterday's, against the user's explicit word, and that is the case that `--id` exists for. The manual says so instead.

### Ratings

Ratings were judged as totals, but most series rate each pair once, and a file often has no column beyond user, item and rating. To demand `--id` of all of them would have stopped ordinary series. The deleted detector ran only where over half of a night's pairs were in an earlier night. Exactly those nights are now refused as `uncompared`, after training, and all others keep their test.

## What stayed, against the plan

The plan was to delete `UnexplainedShare`, `LabelsFlipBothWays` and `RareClicks` too. The first finds repeated ratings. The other two keep logs with a row for each user from being refused, and those series are not made to give ids. Deleting them would have traded refusals that work today for fewer lines.

Held-out rows are still compared by their features, since held-out files need not have the id.

## Nights that old releases did not record

[An earlier decision](old-models.md) kept 0.2.0's hashes, in 1,260 lines that hashed each new input in the old way too. Another 65 lines read again the nights for which 0.4.0 had no fingerprint. That code had three false refusals open. It also could not help where 0.2.0 to 0.4.0 had continued a model of 0.1.0, whose nights are in no list.

All of it is now one objection, `uncompared`, raised once. It is raised if the history has a night without a fingerprint, or if 0.4.0 or earlier began the history and no kept version shows that its first night had no parent. A series that 0.5.0 began is never asked.

The price is that a copy of such a night can be trained again once the user has accepted. Two smaller losses follow. The repeated command of a job that 0.1.0 or 0.2.0 began exits 2, where it exited 0. And an interrupted warm start of 0.2.0 on over 1,000 files, whose comparison that release left to the master, must be trained again under that accept.

**Wrong guess:** that a stored job's `init` shows whether it had a parent. Reports leave that field out, so `continued-first-release-trains-twice.py` still failed until the check read the report's `parent`.

## What can still be trained twice

Each case has an open script in `tests/bugs/trained-once`. No code was tried for them in the round that wrote those scripts.

- **A few rows, even with `--id`.** To notice any one repeated row, a summary of n ids must tell each of them from a new id. A new night asks that n times, so for one false refusal in a thousand nights it needs about log2(1000 n) bits an id: 40 bits, or 5 GB, for a night of a billion rows. That rules out the list of inputs, which every version copies. It does not rule out a separate store that workers would ask, so this is a cost and no proof.
- **Totals without `--id`.** A night in which a quarter of the pages were sent again with yesterday's figures has the same bytes as one in which those pages really had them again. So no program can be sure, and the series is refused by default. A detector could still call the first far likelier, as the deleted one did, at the price of its false refusals.
- **Nights that were never recorded.** A model of 0.1.0 has no trace of which rows it had, so nothing can know a copy. Release 0.2.0 did keep hashes of its own, which only the deleted code could compute. Both are refused by default.
