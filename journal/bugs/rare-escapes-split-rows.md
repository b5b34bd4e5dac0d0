# Rare escaped fields of several lines were cut up

- **Found by:** A model acting as an independent tester.
- **How it showed:** Their inner lines were trained as ratings.
- **Cause:** The sample had none, and the fallback to Spark's quoting saw single lines only.
- **Fix:** Under a guessed `double`, a line that Spark's or Snowflake's escapes would continue into one sound row stops the job, and names `--quote`. So does a row that fits only with an escaped separator.
- **Cost:** One comparison for each line, and a search for a backslash in each line that has a quote.
- **Test:** `tests/bugs/reading/rare-escapes-split-rows.py`, and `src/input/plan/whole_input_test.cc`.
