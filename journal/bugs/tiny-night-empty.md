# An empty value that only tiny nights had taught scored as the average

- **Found by:** A model acting as an independent tester.
- **How it showed:** After warm starts of 180 rows, with some 430 empty sites of which 90% were clicks, an empty site scored 0.16. Spelt `--`, it scored 0.80.
- **Cause:** A warm start on under 200 rows kept no level sample, so that its level would stay. But that sample is also what reports an empty value.
- **Fix:** Every night keeps the sample. The master counts the rows. Under 200 it leaves the level and the averages, and only notes which empty values were trained.
- **Cost:** A tiny night scores its rows once more.
- **Test:** `tests/bugs/learning/tiny-night-empty.py`, which gave 0.16.
