# A share that was absent at submission lost all its nights

- **Found by:** A model acting as an independent tester.
- **How it showed:** A model trained from nothing replaced three nights, with exit 0.
- **Cause:** A first night's `--init` was dropped, so nothing recorded that the job expected an empty folder. Nor did the master need the job's list of inputs. That had already changed, so the script held, but the job failed without saying why.
- **Fix:** See [first-night-skips-parent-check](first-night-skips-parent-check.md). A job also fails unless `--out` holds the list that its submitter wrote.
- **Cost:** None.
- **Test:** `tests/bugs/versions/empty-out-at-submission-loses-nights.py`, `VersionsTest.AVersionIsNotPublishedWithoutItsListOfInputs`.
