# A Parquet night stopped a model from filling typed codes with zeros

**Found by** a model acting as an independent tester.

**How it showed.** After a night with the codes as integers, a typed 2134 no longer scored as `02134`.

**Cause.** The training sample spelt typed values in the usual way, and the schema took that for how the column is written.

**Fix.** The sample spells typed values as the parent model learnt them, which is what training does.

**Test.** `tests/bugs/spelling/parquet-night-ends-later-zeros.py`, which failed without the fix.
