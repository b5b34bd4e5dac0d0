# A scorer took up a model with another `--positive`

**Found by** a model acting as an independent tester, at 317b653. From `click` to `click,view`, its scores went from 0.05 to 0.70 while it was called healthy. So it did from no `--positive` to `0`.

**Cause.** Two versions counted as predicting the same if they had one value in common, or if either named none.

**Fix.** The sets must be equal. Values that are clicks anyway, such as 1, count as naming none.

**Cost.** A scorer must be opened again after a synonym is added to `--positive`.

**Test.** `tests/bugs/serving/server-takes-up-other-positive.py`, which fails without the fix.
