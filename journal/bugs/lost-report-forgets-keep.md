# A damaged report.json reset --keep

- **Found by:** A model acting as an independent tester.
- **How it showed:** The night after the `rollback` removed five versions.
- **Cause:** See [lost-report-revives-bad-model](lost-report-revives-bad-model.md).
- **Fix:** The same. The script already held, but only since the default had risen to 7. Without any copy, `keep` becomes at least the number of versions in the folder.
- **Cost:** None.
- **Test:** `tests/bugs/versions/lost-report-forgets-keep.py`, `VersionsTest.TheHistoryOutlivesTheReport`.
