# A restored etcd ruined a published model

- **Found by:** A model acting as an independent tester.
- **How it showed:** After a restore, the agents ran a finished job again, and its model no longer loaded.
- **Cause:** Part names held only the job, server and attempt, which a restored store gives out again. The master looked for its version only after the export.
- **Fix:** Every export has a random name. A master that starts asks `--out` for the job's outcome (`SettledOutcome`), and ends the job with it.
- **Cost:** Part names are 17 characters longer. Each master reads the folder when it starts.
- **Test:** `tests/bugs/store/restored-etcd-overwrites-model.py`, `VersionsTest.TheSameAttemptExportsUnderANewNameAndFindsThatItHasPublished`.
