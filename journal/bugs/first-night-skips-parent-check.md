# Jobs that overlapped on an empty folder lost a night

- **Found by:** A model acting as an independent tester.
- **How it showed:** The second replaced the first one's model, and both exited 0.
- **Cause:** A first night's `--init` was dropped, so nothing recorded that the job expected an empty folder.
- **Fix:** `JobSpec.expected_job` names the version that must still be current, or none, and the check `parent` uses it. That also covers an `--init` that names a version of `--out`.
- **Cost:** One new field in the job.
- **Test:** `tests/bugs/versions/first-night-skips-parent-check.py`, `VersionsTest.AFirstNightExpectsAnEmptyFolder`.
