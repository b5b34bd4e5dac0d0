# Vectors for a column named `key` were stored under its raw values

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** The job exited 0, and 1,000 ads that only the vectors knew all had one score.

**Cause.** A field named `key` was always taken for hashed keys.

**Fix.** If the logs have a feature `key` that the matrix has rows for, a field of integers with that name has two readings, and is refused. The message names a spelling for each: `hashed_key`, or `KEY`, which finds the feature as any other case would. A field of strings can only be raw values. Going by the field's type (an export writes uint64) was rejected, since raw ids can have that type too.

**Test.** `tests/bugs/names/vectors-of-column-named-key-go-unused.py`.
