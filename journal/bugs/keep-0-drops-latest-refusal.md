# --keep 0 deleted the latest refusal

- **Found by:** A model acting as an independent tester.
- **How it showed:** The next publication removed it, against the manual.
- **Cause:** The list of versions set aside was cut to `keep`.
- **Fix:** The latest refusal is spared.
- **Cost:** Its room on disk.
- **Test:** `tests/bugs/versions/keep-0-drops-latest-refusal.py`.
