# A declared category's `NaN` differs from a float's (open)

**Found by** a model acting as an independent tester, at ca09daa0, with files and frames from Polars.

**How it showed.** Polars writes a NaN to CSV as `NaN`. Under `--categorical` that text scored 0.52, and the frame's value 0.16.

**Cause.** A typed NaN is empty. Only an inferred category reads such a word as empty too.

**No fix was built.** Reading the word as empty changes its feature, and so the hashes by which earlier nights are recognized. Refusing a typed NaN would refuse pandas' missing values.

Of 21 kinds of column, two more differed silently between Parquet and Polars' CSV. It writes `1e-7` where a typed value is `1e-07`, which matters under `--categorical`. And it stores `Int128` in Parquet as 16 plain bytes, so a model of that file knows none of the digits.

**Test.** `tests/bugs/spelling/nan-in-text-differs-from-typed.py`.
