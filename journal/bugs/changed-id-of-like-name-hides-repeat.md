# A change of `--id` from `event.id` to `impression.id` went unnoticed

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** After the change, a copy of an earlier night was trained a second time, with exit code 0.

**Cause.** `HasSameIds` compared folded names, so the earlier night's ids alone decided, although they were another column's.

**Fix.** Both lists are resolved among tonight's columns. The columns of an id are hashed in the order of their folded names, and as given where those are equal. So `--id user.id,ad.id` and `--id ad.id,user.id` give different ids, which the old comparison also missed. That change is now refused once, like any other. Sorting by the whole name would have changed stored ids. [A column is its exact name](../exact-column-names.md) has the rule, and the other places that broke it.

**Test.** `tests/bugs/names/changed-id-of-like-name-hides-repeat.py` and `tests/cluster/test_column_names.py`.
