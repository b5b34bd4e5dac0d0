# `0909-01-01` in CSV scored as unseen where Parquet had taught that date

- **Found by:** A model acting as an independent tester.
- **How it showed:** Eight dates of the year 909 got eight scores from Parquet, and one from CSV.
- **Cause:** A typed date is spelt `909-01-01`, as in 0.2.0, while CSV writers fill the year up to four digits.
- **Fix:** A category that has had short years drops the zeros of a padded one, for good. One that has just learnt padded years does not start to.
- **Cost:** Such a column is parsed a little more slowly. List items, and columns that 0.2.0 learnt, keep the two texts apart.
- **Test:** `tests/bugs/spelling/padded-years-score-as-unseen.py`.
