# A folder's first job, left by 0.2.0 just before its swap, did not resume

- **Found by:** A model acting as an independent tester, at 3aead47.
- **How it showed:** The same command exited 1 with "report.json does not exist, though it has before", until `nightjar rollback` was run.
- **Cause:** 0.2.0 kept no copy of `report.json`, so its `versions/1.json` alone looks the same before the first swap as after the report's loss.
- **Fix:** If version 1 is the only one and no copy of a report exists, that version's own unfinished job may swap it in. In both cases that is right, and with one version there is no rollback to undo.
  The folder still counts as damaged for every other job and command.
- **Cost:** None.
- **Test:** `tests/bugs/versions/old-first-job-stuck-at-swap.py`, which fails without the fix. It also checks that new jobs are still refused after a real loss.
