# Publishing deleted the user's files

- **Found by:** A model acting as an independent tester.
- **How it showed:** Logs named `parts/2027-01-05-shard0.tsv` were removed.
- **Cause:** Any name with a leading number and `-shard` counted as a part, and only the top of a local folder was checked.
- **Fix:** `ParseFolderFile` knows the whole of each name that a release writes, and every removal goes through it. A folder without a report is refused if it holds anything else, on any storage.
- **Cost:** A remote folder with other files and no model is now refused, as a local one was.
- **Test:** `tests/bugs/versions/publish-deletes-users-files.py`, `VersionsTest.TheUsersFilesStay`.
