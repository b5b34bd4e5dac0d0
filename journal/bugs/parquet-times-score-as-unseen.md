# Parquet's timestamps scored as unseen where the text had other decimals

- **Found by:** A model acting as an independent tester.
- **How it showed:** A category learnt from `03:04:05.120000` scored the same rows in Parquet up to 0.39 off, and so did the reverse.
- **Cause and fix:** See [typed values](parquet-types-score-as-unseen.md), and [dates for times](dates-for-decimal-times-score-as-unseen.md) for the reverse.
- **Cost:** Such a category must be scored from its own text.
- **Test:** `src/data/input/schema/typed_forms_test.cc`, which took over from a script.
