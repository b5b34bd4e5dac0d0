# A version named through a link skipped the check `parent`

- **Found by:** A model acting as an independent tester.
- **How it showed:** A job with `--init link/versions/2.json --out m` undid a rollback.
- **Cause:** Only a bare folder was recognized as another name of `--out`.
- **Fix:** So is the folder of a version.
- **Cost:** None.
- **Test:** `tests/bugs/versions/linked-version-skips-parent-check.py`.
