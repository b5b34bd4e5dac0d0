# A ledger of over 384 MiB was written, but could not be read or sent

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** A `deep` job on 3 million shuffled rows of 60 dates had a ledger of about 500 MiB. After Ctrl-C, all three servers deleted their sound snapshots as damaged, and every row was trained again. Without a fault, the job stayed in `exporting` for ever, because its counters did not fit a frame. A review had suspected this.

**Cause.** Workers count level cells by chunk of the input, and every split began a chunk. So the counters grew with splits × dates × mixes × outputs, at 48 bytes each. A checkpoint holds the ledger as one record. Its reader had a limit, and its writer had none.

**Fix.** Two changes.

- **Chunks no longer grow with the input.** The submitter groups consecutive splits by their bytes, into at most eight groups for each part, and a group's splits share their chunks (`src/learn/calibration/chunks.h`). Grouping by count was rejected: many tiny splits would put all the large ones into one chunk. Putting the group into the row's id was rejected too, since ids seed the level sample, and a resumed job must keep them. A job without groups, as earlier releases stored it, counts as before.
- **The ledger has a bound.** A primary refuses a step that could take its counters and kept bytes past 368 MiB, which leaves room for the tasks' lines. The first bound always left room for 120 MiB of kept bytes too, and a tester showed that it failed a job that had trained before. The job then fails with that cause, and its checkpoints stay readable. That job also showed a second growth: rows of over 62 days ago, which the table drops, kept a counter for each mix of values. They now share one (`ledger-bound-fails-job-that-trained.py`). What still grows is the tallies of each file, so by calculation the bound needs over a million files.

The other limits on reading were compared with their writers, by reading the code. Steps, reads and kept bytes are bounded where they are written, and rows are saved in small pieces. A ledger that release 2f8793e8 already wrote at over 384 MiB still cannot be read; such a job could never have finished.

**Test.** `tests/bugs/saving/large-ledger-is-deleted-as-damaged.py`, `ledger-outgrows-a-frame.py`, `ChunksTest` and `LedgerTest.ItNeverGrowsBeyondWhatCanBeReadBack`.
