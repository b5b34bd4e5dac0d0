# A file that was empty at submission could grow unnoticed

- **Found by:** A model acting as an independent tester.
- **How it showed:** The last hour was flushed after the start, and the model was published without it.
- **Cause:** Empty files were dropped from the listing, so the check before publishing never saw them.
- **Fix:** The plan lists them in `empty_files`, and they are checked with the others.
- **Cost:** One new field in the plan.
- **Test:** `tests/bugs/exactly-once/file-filled-during-job.py`.
