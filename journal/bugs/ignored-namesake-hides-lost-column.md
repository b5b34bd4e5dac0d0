# `--ignore request.id` excused the loss of `ad.id`

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** A night without `ad.id` was published, and scorers then gave all ads of a user one score.

**Cause.** The check `columns` took a lost column for left out on purpose if any name in `--ignore` folded like it.

**Fix.** Each name of the option is resolved among the parent's columns, with tonight's as rivals. [A column is its exact name](../exact-column-names.md) has the rule, and the other places that broke it.

**Test.** `tests/bugs/names/ignored-namesake-hides-lost-column.py` and `tests/cluster/test_column_names.py`.
