# A lost report.json undid the restore of a backup

- **Found by:** A model acting as an independent tester, by reading the code.
- **How it showed:** A backup was restored over a newer folder. After `report.json` was lost, `rollback` returned to the newer version.
- **Cause:** The newer copy of `report.json` stayed the latest in `versions/` until the next swap.
- **Fix:** A night that is held or withheld, and a rollback or promotion to the current version, now swap a `report.json` that is older than a copy. If no such command comes between the restore and the loss, the files are the same as if nothing had been restored, so nothing can tell.
- **Cost:** A held night reads the folder's versions once more.
- **Test:** `test_a_restored_backup_outlives_its_report` in `tests/cluster/test_candidates.py`. Without the fix, the newer version became current.
