# Refitting a young series of ratings

## The problem

Thirty nights of 4,000 ratings ended 8.8% above one job's RMSE, and ten nights of 200,000 about 1.5% above it. A series' first ratings meet factors that are still noise, and never come again. [No update rule](nights-of-ratings.md) closed the gap. Even variational Bayes that hands on each row's whole precision ended the month 25% above one job.

## The options

| Option | Outcome |
| --- | --- |
| Keep each user's last 64 ratings in the model, and train them with tonight's | Worse than before on the ten nights, at 2.7 to 4.3% above one job |
| Keep all ratings beside the model, and start from a rival that is trained on them | 0.9% for the month and 0.2% for ten nights, in a prototype. But ratings are personal data, and a model's folder travels further than the logs do. |
| **The same, but read the earlier nights' files again** | Built. It stores nothing new, and needs the files. |

## The design

- The parent's record of nights already has each night's paths, and a hash of each file's place, size and stamp. So a refit uses exactly the files that the parent was trained on, and follows a rollback by itself.
- A refit is due when the last night took the series past a power of 1.25. That needs no stored state either.
- It needs every file, and their rows must add up to the series' count. A refit's factors are rotated against the parent's, so a user whom it lacked could not keep the parent's row. For the same reason it replaces all rows, and would bring back expired ones, so a series with `--expire-after` has none.
- It runs in the submitting process, with the job's own batch and tables. A second job would need a place in the queue, a folder and a way to resume. The price is the limit of 4 million ratings, which are held in memory. A larger series of sparse ratings might still gain from a refit; we did not measure that.
- Tonight's sample is new to both the refit and the parent, and chooses between them. On drifting tastes the choice went both ways.
- The refit reaches the servers in scratch files, as initial vectors do. The job keeps its parent, its tallies and its record of nights, and a replica that starts late needs none of the old files.

## What it gains

One run each. The last three are on draws that chose no setting.

| Series | Before | Now |
| --- | --: | --: |
| 30 nights of 4,000, above one job | 8.8% | 0.3% |
| 10 nights of 200,000, above one job | about 1.5% | 0.4% |
| 10 nights of 440,000, RMSE | 0.5231 | 0.5156 |
| ml-latest-small in 5 nights, RMSE | 0.8647 | 0.8572 |
| 12 nights of drifting tastes, RMSE | 0.5964 | 0.5896 |

## What it costs

These are the CPU-seconds of a whole night, with all its processes, on a crowded machine. The refit runs on one core before the job starts, so its time also adds to the night's wall time.

| Night | Before | With a refit |
| --- | --: | --: |
| The 5th of ml-latest-small | 1.19 | 1.14 |
| The 11th of 15,000 ratings | 1.31 | 1.39 |
| The 3rd of 440,000 | 2.18 | 2.52 |
| The 10th of 440,000, which refits 3.96 million | 2.47 | 3.32 |

So such a night costs up to a third more, which is far over the 2% that we allow a fix. We accept it because it is under a second, and ends for good at 4 million ratings. Files on remote storage add their download.

## What stays

We hoped to delete `YoungFactorGains`, the laggards and `WeakDirections`. They stay, since a series whose files are moved or overwritten each night has only them. Without the first, that month [ended 20% above one job](nights-of-ratings.md#factors-that-have-yet-to-grow). With them it ends 8.8% above, as before.

## Keeping the ratings after all

That left a wrong answer for an ordinary setup: one file that each night overwrites. There were four ways to settle it.

| Way | Outcome |
| --- | --- |
| A better update rule | None that we tried came under 6%. With one or two ratings for each user and night, the ratings are their own smallest summary. |
| Refuse a night whose earlier files are gone | Yesterday's model would stay, which is worse than the refused one. Series of release 0.5.0 would stop on their first night. |
| Keep copies only once a file has gone | That night is lost by then, and a refit needs every user. |
| **Keep a copy of each night** | Built. |

The objection was that ratings are personal data, so the copies are as few and as plain to see as we could make them. They lie in a folder of their own, which no version, export or scorer needs. The first night says that they are kept. `--keep-ratings no` deletes them, and so does the end of the series' youth, `--expire-after`, and the loss of any night, since the rest are then of no use. Each is named after its job, so the parent's record of nights still chooses what is refitted, and a rollback needs nothing new. A night without a copy is read from its files, as before, which also lets an older series catch up.

Each young night now reads its ratings once more in the submitting process, and writes 24 bytes for each.

## The finer rules

The manual states the rules that a user needs. These complete them.

A series of `mf` that begins with small nights learns its first ratings poorly, because the factors are still noise when those ratings come. Later nights cannot make up for that, since their updates shrink with their share of all ratings.

So until a series has 4 million ratings, `train` refits it about each time that it has grown by a quarter. A *refit* is a model that is trained from nothing on all earlier ratings. If it predicts a sample of tonight's ratings better than the `--init` model does, the job starts from it, and prints "Starting from a refit". With refits, thirty nights of 4,000 ratings end with 0.3% more RMSE than one job on them all. Without, they lose 9%.

A refit takes the submitting machine up to about a second of one core. After a `rollback` it leaves out the nights that were undone.
