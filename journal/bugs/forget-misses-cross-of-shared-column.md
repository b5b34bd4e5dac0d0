# `forget` missed the cross of a column that shared its table

**Found by** a tester (a model), on aac659cd.

**How it showed.** With `--share user,friend --cross friend:site`, `forget --column user` said that the user was forgotten in both, but as a friend the user scored 0.39 against 0.13.

**Cause.** The refusals looked only at the named column.

**Fix.** They now look at every column that shares its table.

**Test.** `tests/bugs/forgetting/forget-misses-cross-of-shared-column.py`.
