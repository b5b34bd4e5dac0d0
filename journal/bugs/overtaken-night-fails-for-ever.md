# An overtaken night failed for ever after a rollback

- **Found by:** A model acting as an independent tester.
- **How it showed:** An interrupted night always exited 1 once a later night had published and been rolled back.
- **Cause:** The command resumed a job that could never publish, since a rollback does not lower the folder's generation.
- **Fix:** The command starts a new job, unless that would replace a newer job's model that is still current.
- **Cost:** None.
- **Test:** `tests/bugs/job-control/overtaken-night-fails-for-ever.py`, which fails without the fix.
