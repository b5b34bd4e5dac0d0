# A first publication from a candidate failed

- **Found by:** A model acting as an independent tester.
- **How it showed:** `--init m/versions/1.json --out m` failed after training, with "report.json does not exist, though it has before".
- **Cause:** A version with a parent in its folder counted as proof of an earlier report.
- **Fix:** It does not if that parent is withheld and was never promoted.
- **Cost:** None.
- **Test:** `tests/bugs/versions/first-publication-from-own-version-fails.py`.
