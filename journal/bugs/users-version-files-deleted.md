# Publishing deleted the user's versions/N.json

- **Found by:** A model acting as an independent tester.
- **How it showed:** Three files of the user's were removed.
- **Cause:** Every numbered file that did not parse was taken for a damaged version.
- **Fix:** Only one that is blank, or marked as removed, goes. See also [publish-deletes-users-files](publish-deletes-users-files.md).
- **Cost:** A version's file that is damaged in another way stays.
- **Test:** `tests/bugs/versions/users-version-files-deleted.py`, `VersionsTest.TheUsersFilesStay`.
