# Mending a lost report undid a rollback by release 0.2.0

- **Found by:** The journal, by reasoning.
- **How it showed:** `rollback` published the night that had been taken back.
- **Cause:** That release recorded a rollback only in `report.json`, and the newest version was taken for the current one.
- **Fix:** Without a copy of the report, and with several versions to choose from, `rollback` asks for a number. A version that a later night passed over counts as rolled back.
- **Cost:** Such a folder needs `rollback MODEL VERSION`, until a job of this release has touched it.
- **Test:** `tests/bugs/versions/lost-report-undoes-old-rollback.py`, which fails without the fix.
