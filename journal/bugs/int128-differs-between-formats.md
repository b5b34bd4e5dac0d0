# Polars' Int128 was learnt as bytes

**Found by** a model acting as an independent tester.

**How it showed.** A model of the Parquet file scored every row of the same table in CSV as unseen.

**Cause.** Polars stores such an integer as 16 plain bytes, and names its type only in the footer's `ARROW:schema`. Arrow rejects that whole schema, which also cost the file's durations their units.

**Fix.** `arrow_reader/arrow_schema.cc` reads the few fields of that FlatBuffer itself, for durations too. `Int128` and `UInt128` are then read as decimals without a fraction. A category that an earlier release learnt from the bytes keeps them, and refuses the digits.

**Wrong guess.** That the bytes are big-endian, as a decimal's are. Polars 1.44 writes its statistics so, but its values little-endian.

**Test.** `tests/bugs/spelling/int128-differs-between-formats.py`, which failed without the fix, and `tests/cluster/test_category_kinds.py`.
