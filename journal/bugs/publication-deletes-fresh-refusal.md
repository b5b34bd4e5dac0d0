# A publication deleted a version that was refused during its swap

- **Found by:** A model acting as an independent tester.
- **How it showed:** The refused job named its version, which was gone a second later.
- **Cause:** A refusal of a lower generation that the swap did not list counted as dropped.
- **Fix:** The history records the highest version number that the swap has `seen`, and later ones are kept. A job that finds itself overtaken just after writing its version takes that back, since its parts may be going.
- **Cost:** One new field in the history.
- **Test:** `tests/bugs/versions/publication-deletes-fresh-refusal.py`, `VersionsTest.ARefusalThatWasAnnouncedSurvivesALaterJobsSwap`.
