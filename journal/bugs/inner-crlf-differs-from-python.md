# A value with CRLF had one feature in CSV and another in Python

- **Found by:** A model acting as an independent tester.
- **How it showed:** All scores of the values in memory differed from the file's.
- **Cause, fix and cost:** See [quoted-padding-differs-from-parquet](quoted-padding-differs-from-parquet.md).
- **Test:** `tests/bugs/spelling/inner-crlf-differs-from-python.py`.
