# Rounded ids in Parquet were noticed only in the sample

- **Found by:** A model, while it fixed [the same in text](guesses-from-samples.md).
- **How it showed:** One id among 300,000 that a double, a float or a spreadsheet had rounded was trained and scored with exit code 0.
- **Cause:** Only the text parser held each row against the sample's whole numbers.
- **Fix:** The Parquet parser does too. A 32-bit float over 2^24 passes only if the training sample's long numbers all fitted one, or if the sample had none and the number is round, as a placeholder is.
- **Cost:** One more comparison for each float, or text with a point, in a category. It was not timed.
- **Test:** `tests/bugs/spelling/rounded-ids-in-parquet-unsampled.py`.
