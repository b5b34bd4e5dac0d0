# Putting report.json back from a version's file deleted the other versions

- **Found by:** A model acting as an independent tester.
- **How it showed:** With `--keep 30`, the next night deleted versions 1 to 3.
- **Cause:** A report without a history was taken to have an empty one.
- **Fix:** The history is rebuilt as for a lost report, and the copied version counts as rolled back to.
- **Cost:** None.
- **Test:** `tests/bugs/versions/report-from-version-file-deletes-all.py`, `VersionsTest.AReportFromAnEarlierVersionsFileIsARollback`.
