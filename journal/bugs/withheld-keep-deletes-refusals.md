# A job that published nothing deleted refused versions by its own `--keep`

**Found by** a model that tested the fixes. `--no-publish --keep 1` removed two from a folder that keeps 7.

**Cause.** It pruned by its own number alone.

**Fix.** It prunes by the larger of that and the folder's.

**Cost.** None.

**Test.** `tests/bugs/versions/withheld-keep-deletes-refusals.py`, which fails without the fix.
