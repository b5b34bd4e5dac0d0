# A lost report.json revived a bad model, or forgot the first night

- **Found by:** A model acting as an independent tester.
- **How it showed:** `rollback` returned to a version that had been rolled back, and a folder of one night was taken for empty.
- **Cause:** Only `report.json` held the history.
- **Fix:** Each swap is followed by a copy, `versions/report-N.copy`, from which the history is rebuilt. A folder with a copy but no report is damaged, not empty.
- **Cost:** Three more small files in a folder.
- **Test:** `tests/bugs/versions/lost-report-revives-bad-model.py`, `VersionsTest.TheHistoryOutlivesTheReport`.
