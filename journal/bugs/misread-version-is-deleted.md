# One damaged reply deleted a kept version

- **Found by:** A model acting as an independent tester.
- **How it showed:** A bit flipped in one GET of `versions/1.json`. The night exited 0, and that version's parts were gone.
- **Cause:** A version whose file did not parse counted as absent, for the history and for cleaning.
- **Fix:** Such a file is read again. If it is still damaged, the version keeps its place in the history, and cleaning spares the files of every job that has no readable version.
- **Cost:** The leftovers of failed jobs stay while a kept version is unreadable.
- **Test:** `tests/bugs/versions/misread-version-is-deleted.py`, `VersionsTest.AVersionWhoseFileIsDamagedIsKeptUntilItsTurn`.
