# A model refused the dates of the year 24 that it had learnt

- **Found by:** A model acting as an independent tester.
- **How it showed:** `predict` refused the Parquet file that the model was trained on.
- **Cause:** A typed date of that year is spelt `24-01-01`. That is not taken for a date in a sample, since as text it may mean 2024.
- **Fix:** The column notes separately that it has had short years, and then takes typed dates that have one. A typed date of 2024 is still refused there.
- **Cost:** One more field in the model.
- **Test:** `tests/bugs/spelling/two-digit-years-cannot-be-scored.py`.
