# A candidate was deleted when other jobs started from it

- **Found by:** A model acting as an independent tester.
- **How it showed:** With `--keep 2`, a chain of four `--no-publish` jobs lost its first candidate.
- **Cause:** Any candidate with a child was taken for a step of a replay.
- **Fix:** A replay's nights say so in their reports, and only those go early.
- **Cost:** One new field in the job and the report.
- **Test:** `tests/bugs/versions/candidate-deleted-unpublished.py`.
