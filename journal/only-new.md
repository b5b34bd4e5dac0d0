# Following a growing folder

**The problem.** A model lists the files that it has had, and yet `train --data logs` exited 2 once the folder had grown. A team needed a script that named each hour, and `--accept volume,hours` after an outage.

[A later entry](verdicts-of-files.md) replaces what this one says about refused and changed files.

## Where the files are chosen

| Option | Verdict |
| --- | --- |
| Inside the submitter, as a filter of its listing | Resuming, `replay`, the refit of ratings and the checks of repeats all list `--data` again, and each would need the filter. |
| Before submitting: the chosen files become the job's `--data` | Chosen. Everything after that is an ordinary job, and `replay` gets exactly the files that the job had. |

The choice can go stale while a command waits for another's job. The ordinary checks then refuse the overlap, and the command chooses again. So no lock is needed beyond the ones that jobs have.

An interrupted job must get the same files again, or it could not resume. Its list of inputs is already in the model's folder, so the choice needs no access to the cluster's store.

## A refused hour

| Option | What happens to an hour that lost 70% of its clicks |
| --- | --- |
| Its files stay new, like any others | Ten hours later it is an eleventh of the job, whose click rate is 6% low. The gate allows 30%, so it is published with nobody's consent. |
| Nothing is trained until someone acts | The model grows stale over a weekend. |
| Later files are trained first, and the refused ones are tried again by themselves | Chosen. The model stays fresh, and each run still exits 2 or 3. |

A refusal before training leaves no version, so the files are noted in `MODEL/_refused`. The retry comes last, so that `promote` finds a refused version whose parent is current.

## Unfinished files

No one sign is enough. The writers' own marks were already refusals, and now mean "later". A Parquet file shows by its footer. For text that is written in place, Linux tells through a lease whether a program has it open, but NFS denies leases for other reasons, so only local file systems are asked. We rejected leaving out all young files: a run just after its writer would then train nothing. The command waits two seconds and looks again instead.

`_SUCCESS` counts only among the last 24 folders. If it counted everywhere, a writer that stopped leaving it would stop all training with exit code 0.

## A folder without files

An empty folder once exited 0, so a share that was not mounted left the model stale behind a healthy cron job. A path from which the model has had files, and which now has none, exits 2. A writer's inbox that is emptied after each run leaves the same folder, so that user says `accept = ["empty-folder"]`. A folder that has never had a file still exits 0, since a new series may start before its logs do.

## Renamed files

We renamed a trained file in 42 ways: within its folder, to another hour, day or key, and out of the partitions, with and without new files beside it. None was trained twice. But the repeat check trusts a file's digest only if it has about 20 different rows, or if rows never recur. So with rows of twelve kinds, renamed files of 10, 100 and 1,000 rows were trained again among new ones, with exit code 0. So was a file of one row.

| Option | Verdict |
| --- | --- |
| Trust the digest of any file whose twin is gone | Where old files expire, tiny new files equal those by chance. |
| Try the size and time of each new file at the trained names that are gone, and then compare the rows | Chosen. The file is left out, so it holds up no new files either. |

That needs the old name, which only a job that named each file has kept, as every job of `--only-new` does. It also needs a time, which S3's ETag is not, so it is done only for local paths. Any other file of so few different rows remains [a limit of the repeat check](repeated-nights.md#what-is-found), which `--id` removes.

## What we had not expected

- **A place is a hash of 32 bits.** With 100,000 known files and as many new ones in a year, about two new files a year would have been refused as changed. A match now also needs one of that night's paths to lead to the file.
- **A web server spells a folder otherwise.** A night on `logs/date=2024-09-09` has files under that spelling, and the index of `logs` has `date%3D2024-09-09`. The base's files would all have been new. Files are now also looked up under each night's own spelling.
- **The quiet hours have another click rate.** With a daily cycle of ±0.3 in log odds, all 24 hourly runs after a night passed. With ±0.5, the eight from midnight on were refused, at 3.1 to 4.7% against the night's 7.2%. The gate's own sample has a dozen clicks in such an hour, but the level table has exact counts. An hourly job may now also have the rate of its own hours, and all 15 runs that we repeated passed. An hour of the busy day at the quiet hours' rate is still refused, until the series has had such an hour.

## Times

`deep` on Parquet with seven columns, on three cores of a machine at a load of about 170. One run each, but for the three hourly ones. A file under two seconds old adds a wait of two.

| Seconds | 1.2 million rows a day | 12 million |
| --- | --: | --: |
| The first job, on a day | 5.9 | 14.2 |
| A quiet hour | 2.1 to 2.4 | 2.8 to 3.5 |
| The next hour by its name, without `--only-new` | 2.1 | 2.9 |
| Nothing new | 0.09 | 0.08 |

| `lr` on a year of tiny local files, in seconds | 8,760 files | 87,600 |
| --- | --: | --: |
| The first job | 5.6 | 25.8 |
| One new file | 1.2 | 2.1 |
| Nothing new | 0.14 | 0.36 |
| Each version's list of inputs, in MB | 1.2 | 7.6 |

That year was one job. A year of 8,760 jobs has a longer list, and was not timed. Nor were remote folders.

## The finer rules

The manual states the rules that a user needs. These complete them.

When a trained file was touched or renamed, or files were compacted, one run reads them to prove that their rows are the same.

A delivery is the files whose paths give the same date and hour. Paths without a date must have the same numbers.

A file without rows counts as trained.

If several deliveries have arrived, the gate first judges a large sample of each. Those that pass share one job, and each other one gets its own.

An unfinished file has lost its writer after a day. A remote file is that old once it is outside the last 24 folders.
