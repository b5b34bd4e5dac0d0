# Padded strings gave other features in quoted CSV than in Parquet

- **Found by:** A model acting as an independent tester.
- **How it showed:** All scores of the same table differed.
- **Cause:** Only a quoted field kept its padding, and only CSV turned CRLF into LF.
- **Fix:** The padding was already fixed in this tree, for columns that this release is the first to learn. In those, CRLF now becomes LF in Parquet and in memory too.
- **Cost:** One more search through the texts of each Parquet page, and through each category in memory.
- **Test:** `tests/bugs/spelling/quoted-padding-differs-from-parquet.py`, and `src/input/plan/whole_input_test.cc`. The script fails against 0.2.0.
