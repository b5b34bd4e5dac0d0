# Versions, and training each night once

Release 0.1.0 removed the old model as it published the new one. A bad night, or an nginx host that lost power before it had
flushed, left no model at all. Repeating the nightly command trained the night on top of itself.

## Where the list of versions lives

None of the rejected options was built. They were ruled out by the order of their writes, not by measurement.

| Option | Why not |
| --- | --- |
| A folder for each version, and a pointer to one | Readers that follow the released format expect `report.json` and `parts/`. |
| A catalogue beside `report.json` | Two swaps. A rollback that dies between them must be finished or undone by a later job, and a paused one needs a fence on both files. |
| Everything in `report.json`, refusals too | A refusal would rewrite the file that servers watch, and a refused first night has no model to put in it. |
| Only a listing of `versions/` | Removal races with a rollback to the version being removed. |

So `report.json` carries the history, and each version also has a file of its own. A rollback and the publication that drops its
target contend for the same swap. The history's generation never falls, and whatever is at or below it and not listed can never
return, so cleaning still needs no coordination. A refusal only adds its own file. Removing an old refusal and promoting it both
begin by swapping that file, which decides between them.

The versions' own files are also what survives a loss of power: the earlier ones were written a night ago. A rollback rebuilds
the history from them, though it then no longer knows which versions had been rolled back.

Readers do not fall back to an earlier version by themselves. That would answer from another model with exit code 0.

`--keep` is remembered in the folder. Otherwise one manual run without it would delete a month of versions.

nginx cannot be asked to flush, so there a publication keeps earlier versions back to one that is two minutes old. With `--keep 0`, or two quick
publications, it used to delete the only model on disk. Waiting for the flush instead would add that wait to every job. The cost is the room of one more model.

`rollback` and `promote` checked only sizes, and swapped a working model for one with three flipped bytes. They now read it all. Publishing still checks only sizes,
since it is on the critical path. A bare `promote` also used to drop the nights published since the refusal.

`versions_test.cc` intercepts `rename`, `unlink` and each HTTP request that changes something, and stops the writer before each in
turn, either for good or while a rival runs. The same tests run on nginx and SeaweedFS.

## What makes a file the same

| Identity | Fails when |
| --- | --- |
| Name | `logs/today/` is rewritten every night: nothing would ever be trained again. |
| Name, size and time | A retry downloads the night again, or the logs are mounted elsewhere: it is trained twice. |
| A hash of everything | The answer is needed before training, and a night is a terabyte. |
| Size and both ends | Labels corrected from 0 to 1 keep the size, and often the ends. The rerun exited 0 with the old labels in the model. |
| Those, and 256 MiB of the night in blocks of 64 KiB (chosen, with the rows below) | A few rows are edited in a copy of a larger night. Archives end in a checksum, so their ends tell. |

The ends stay the identity, and the blocks only tell an edited file from an untouched one. Their spacing depends on the night's size, so
each night records it, and a file that comes again in other company is read again at the old spacing.

The blocks often missed 20 corrected labels, and the rerun exited 0. So each file's time or ETag is recorded too. If it has changed at the same path, only a hash of the
whole file proves a repeat. Without one the answer is exit code 2, even for a night that was merely downloaded again: a false alarm costs less than a lost correction.

A second hash, of the name and the start, catches a log that was still being written when it was trained. On S3 the listing's ETag
stands in for both, as two requests for each of a million objects would take longer than the training. Files with no rows are alike
on every night, so an overlap is reported only for files that have some.

Each version has one list for its whole ancestry, so rollback, refusal and a start from another folder need no code of their own.
It costs 32 bytes a file, or 58 with hashes of rows. A million files a night would make 12 GB in a year, so nights beyond the latest 4 million files keep only
one digest each, which still recognises an exact rerun.

With 300,000 small local files, on a shared 32-core machine, one run each: `inspect`, which only lists and samples, took 2.0 s, and
a rerun that also fingerprints them all took 3.1 s.

## Rows, not bytes

Stored bytes were not enough. A night that was gzipped by log rotation, or moved to S3, was trained again with exit code 0, and so was
`x.tsv` beside `x.tsv.gz`. A gzipped copy of the held-out rows passed the gate. A parent that had been trained on the held-out rows got a good
model refused as `worse`.

Hashes of rows (3a41e53) stand beside the stored ones and do not replace them, since the end of an archive's text cannot be reached cheaply.

| Hash | Shows | Its false alarm, and the guard |
| --- | --- | --- |
| All of a file's rows, in nights of up to 256 MiB | Any other way of saving it | Quiet hours with the same few rows: ignored while under 1% of the night |
| Its first 64 rows | A large file again; the first piece of one that was cut up or joined | A writer that starts every file alike: ignored once two different files have had that start. Within a night, both files are read until they differ |
| The lowest 2,048 hashes of rows | A shuffle, or held-out rows drawn from the training file | Rows that recur by chance: kept only if 95% differ, and 90% must match |
| The same for runs of 32 rows (6437ea0) | Exports whose hours overlap | A fifth must match |

The thresholds come from reasoning about chance. No real month of logs was at hand to try them on.

The same first rows do not prove the same file: it may have grown before it was compressed, and exit code 0 would then lose the late rows. So a rerun
reads the new file to its end, and compares it with the old one's gzip or zstd checksum, which was in its last eight bytes, or with the old
blocks. For 400 MB that took 0.5-1.4 s. Without such proof the answer is a refusal.

Not built:

- Workers hashing every row as they train. It would be exact, but it is on the critical path, and a rerun would still have to read everything.
- The master reading the first rows of every file. It has one core, and zstd gives nothing before a whole block. `train` reads a sample instead: files at even
  steps, which survive renaming, and those whose names hash lowest, which survive a shift of the window.
- Dropping a copy rather than refusing it. The master finds some only after training has begun, and a benchmark may want them.
- Hashing parsed features, which would match text to Parquet more often. They change with a job's columns and cuts.

CPU seconds of `train` until its job starts, the mean of two runs on a loaded machine:

| Input | Before | After |
| --- | --: | --: |
| 200 MB in two files, read whole | 0.26 | 0.40 |
| The same with gzip | 0.67 | 1.10 |
| 400 MB in four files | 0.26 | 0.30 |
| 24,000 files on a local nginx | 4.2 | 4.4 |
| 300,000 local files | 2.7 | 2.6 |
