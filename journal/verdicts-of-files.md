# A file's verdict under `--only-new`

**The problem.** Testers published a bad hour in five ways, and stopped all training with one torn or touched file. [The first design](only-new.md) made one job of all that had arrived, and kept one list of refused files, which only a watching command wrote.

## Hours that arrive together

| Option | Verdict |
| --- | --- |
| A job for each hour | Exact, and simple. But the guide's nightly job would become 24 hourly ones, and a catch-up would push every earlier version out of `--keep`. Not built. |
| A trial job for each hour, and then one for all | Twice the training. Not built. |
| The master compares the click rates of a job's files | It sees only one kind of fault, and only after training. Not built. |
| The command runs the gate's checks on a sample of each hour, and only odd hours get their own jobs | Chosen. The screening never refuses, so a false alarm costs one more job. |

The unit is a *delivery* and not a file, since a part may hold only the clicks or only one region. Names decide, and the trained files' names show whether `part-25` counts parts or hours.

**What failed.**

- We first divided every refused job into its hours. A day that had lost 35% of all its clicks was then published hour by hour, with exit code 0: each hour that passed moved the level for the next. An objection to totals now stands against all hours of the job. Only objections such as `copies` and `uncompared` divide it.
- For the same reason, odd hours are judged before the sound ones are published. The hours of such a day that pass by themselves are still published, as they would have been on time: 8 of 24 passed the screening in that test.
- That order left `promote` a version with a stale parent. So the last refused hour is tried once more at the end.
- A series of twelve hours was refused its busy afternoon, which no earlier job's mean resembled. Until a series has had a whole day, an hour may now have the rate of any hour that it has had.
- Within a quarter of an hour, a tester found six bugs that this cure had brought. Two came from guessing at names, two from [giving accepted hours their own jobs](bugs/accepted-hours-get-a-job-each.md), and two from what the screening did not know: [the hours of a series of whole days](bugs/daily-run-refuses-its-busy-hours.md), and [what `--out` had accepted](bugs/rebuild-drops-accepted-hour.md).

## Who remembers a refusal

The master already keeps a refused version with its list of inputs, so a run reads those that are newer than the current version, and copies them into `_refused`. Files that were refused together stay together, and apart from all others. Retrying every group in every run would cost 48 jobs an hour after a bad weekend. So a run stops at the first refusal among the groups whose files and `--accept` are as they were, and the next run begins with another.

## Changed, unchanged, or unknown

A digest of the bytes would need the command to read all its input, which only workers can afford. So workers tally a second digest of what the rows' hash leaves out, and count each file's damaged lines. The hash itself must not have further labels, or a corrected row would no longer count as a repeat.

The first form of that digest was comparable only if the column of dates was the same. A series' second date made its `date=` folder that column, and the test of mended labels failed. Dates now have their own bits.

The list of inputs used to drop a job's spec after 100 jobs, or once a column was lost. It now only marks the spec as given up, so an old file can always be read as it was trained.
