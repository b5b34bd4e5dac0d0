# A night was published through another job's link

- **Found by:** A model acting as an independent tester.
- **How it showed:** A queued night exited 0, but its `--out` lacked it, after the link of the job before it was removed.
- **Cause:** The command took over an unfinished job's spelling of `--out`, even for a new job.
- **Fix:** The request keeps its spelling. Each reading of the store gives that spelling to an unfinished job for the same folder.
- **Cost:** A waiting command compares the folders at each look.
- **Test:** `tests/bugs/job-control/night-goes-to-other-jobs-link.py`, which fails without the fix.
