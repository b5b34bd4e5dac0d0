# A declared category's `NaN` differed from a float's

**Found by** a model acting as an independent tester, at ca09daa0, with files and frames from Polars.

**How it showed.** Polars writes a NaN to CSV as `NaN`. Under `--categorical` that text scored 0.52, and the frame's value 0.16.

**Cause.** A typed NaN is empty. Only an inferred category reads such a word as empty too.

**Fix.** If the night that settles a category of numbers has `NaN` or `nan` in more rows than it has empty ones, the model lists that word as the spelling of a typed NaN. Python, Parquet and the service all read that list. A null stays empty, and no text changes its feature.

**Cost.** Not timed. A column that an earlier build has settled stays as it was.

Of 21 kinds of column, two more differed silently between Parquet and Polars' CSV. It writes `1e-7` where a typed value is `1e-07`, which matters under `--categorical`. And it stores `Int128` in Parquet as 16 plain bytes, so a model of that file knows none of the digits.

**Test.** `tests/bugs/spelling/nan-in-text-differs-from-typed.py` fails without the fix.

`short-exponent-differs-from-typed.py` and `int128-differs-between-formats.py` beside it show those two, and are expected to fail. The other way round, a typed 1e-7 is refused by a model of the CSV file.
