# A rollback whose reply was lost took effect twice

- **Found by:** A model acting as an independent tester.
- **How it showed:** Its retry undid a night that had been published meanwhile.
- **Cause:** A swap knew its own write only while that was the latest, and then applied its choice to the new folder.
- **Fix:** The history names the last 16 swaps. `rollback` and `promote` succeed if theirs is among them, and fail if another version has become current since they looked.
- **Cost:** A rollback that loses a race must be run again.
- **Test:** `tests/bugs/versions/rollback-lost-reply-undoes-night.py`, `VersionsTest.ARollbackNeverUndoesANightThatCameMeanwhile`.
