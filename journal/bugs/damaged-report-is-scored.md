# A flipped bit in report.json gave wrong scores

- **Found by:** A model acting as an independent tester.
- **How it showed:** With a table's size changed, `eval` exited 0 with an AUC of 0.5.
- **Cause:** The report had no checksum.
- **Fix:** It has two, which every reader checks: one of the report and one of its `history`. They cover values and not layout, and survive a rollback by 0.2.0. Reports of earlier releases have none.
- **Cost:** Two new fields. A program that edits a report must remove `checksum`.
- **Test:** `tests/bugs/serving/damaged-report-is-scored.py`, `VersionsTest.DamageToAReportShows`.
