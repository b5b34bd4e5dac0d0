# A restored folder forgot its nights

- **Found by:** A model acting as an independent tester.
- **How it showed:** A night that was resumed after a restore published without its list of inputs, and nights were then trained twice.
- **Cause:** Publishing did not check the list, and a missing one only gave a warning. The script already held, but the night could then never be resumed.
- **Fix:** The list is verified with the parts. A job whose list is gone starts again instead of resuming. A warm start from a model that has lost its list is refused.
- **Cost:** A model that was copied without `versions/` needs `--accept overlap` once.
- **Test:** `tests/bugs/trained-once/lost-inputs-list-trains-twice.py`, `VersionsTest.AVersionIsNotPublishedWithoutItsListOfInputs`.
