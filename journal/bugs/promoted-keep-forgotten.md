# A promoted night's --keep was forgotten

- **Found by:** A model acting as an independent tester.
- **How it showed:** After nine promoted nights with `--keep 30`, a night without it deleted all but 7 versions.
- **Cause:** Only a job's own publication put `--keep` into the history.
- **Fix:** A report records its job's `--keep`, and publication and promotion share `HistoryAfterPublishing`. A job that is withheld, overtaken or already held can only raise the number.
- **Cost:** A new field, `keep`, in the report.
- **Test:** `tests/bugs/versions/promoted-keep-forgotten.py`, which fails without the fix. `tests/cluster/test_candidates.py` has a held night and a candidate that is never promoted, which both lost a version.
