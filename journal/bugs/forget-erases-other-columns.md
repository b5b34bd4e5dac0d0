# `forget --column user.id` also erased `ad.id`

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** The logs had `user.id` and `ad.id`, both with whole numbers. Forgetting some users removed the ads with the same numbers from every kept version, with exit code 0. Two testers found it.

**Cause.** `forget` took every column whose folded name equalled that of `--column`. Folding drops the `table.` in front, so both were `id`.

**Fix.** The name is resolved to one column in each version, exactly first. A loose match is dropped if another version has both columns, and the command is refused if the matches of two versions are different columns. [A column is its exact name](../exact-column-names.md) has the rule, and the other places that broke it. Ads that the old command erased cannot be brought back, except by `replay` or a backup.

**Test.** `tests/bugs/names/forget-erases-other-columns.py`, `forget-strips-namesake-column.py` and `tests/cluster/test_column_names.py`.

**A second tester** showed that the first cure passed over a version in which a loose name fitted two columns, such as `user` after `logs.user` became `logs_v2.user`. `forget` exited 0 and left the users there. It now refuses (`forget-takes-loose-name-that-fits-two.py`).
