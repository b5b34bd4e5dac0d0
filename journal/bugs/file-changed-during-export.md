# A file that changed during the export did not fail the job

- **Found by:** A model acting as an independent tester.
- **How it showed:** The model of the old rows was published, with exit 0.
- **Cause:** The check ran beside the export, and its answer was kept.
- **Fix:** It runs after the export, as the last thing before the gate and the swap.
- **Cost:** The request for each file no longer overlaps the export.
- **Test:** `tests/bugs/exactly-once/file-changed-during-export.py`.
