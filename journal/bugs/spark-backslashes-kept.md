# Spark's backslashes were read in two ways

- **Found by:** A model acting as an independent tester.
- **How it showed:** The same rows scored differently once another row of the file had `\"`.
- **Cause:** Each file chose its quoting afresh, and only `\"` showed Spark's.
- **Fix:** The schema records that training read two backslashes as two, and scored files are then read so. A training row with `\"` contradicts that and stops the job. A warm start keeps `backslash`. Spark's files without any `\"` cannot be told from others, and still need `--quote backslash` to agree with values in memory.
- **Cost:** One new field in the schema.
- **Test:** `tests/bugs/reading/spark-backslashes-kept.py`, and `src/input/plan/whole_input_test.cc`.
