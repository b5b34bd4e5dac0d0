# Mending a lost report.json published a night that had been taken back

- **Found by:** A model acting as an independent tester.
- **How it showed:** After a restore that deleted nothing and a rollback, `rollback` mended the report with an unlisted version 3.
- **Cause:** Every version of a higher generation than the last copy of the report was taken to have become current since.
- **Fix:** Only those that the copy's swap had not seen are.
- **Cost:** None.
- **Test:** `tests/bugs/versions/lost-report-revives-undone-night.py`.
