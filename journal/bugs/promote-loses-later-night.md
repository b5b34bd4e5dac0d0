# A bare promote replaced a later night

- **Found by:** A model acting as an independent tester.
- **How it showed:** With the parent removed, `promote` exited 0 instead of 2.
- **Cause:** A parent that was not in the folder was taken for one from elsewhere.
- **Fix:** The report says whether its job `continues` the folder's model. For older reports, a refusal by `parent` says so.
- **Cost:** One new field in the report.
- **Test:** `tests/bugs/versions/promote-loses-later-night.py`, `VersionsTest.ABarePromotionSparesALaterNightOnceTheParentIsGone`.
