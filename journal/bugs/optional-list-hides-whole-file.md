# A file that gained an optional list was trained twice

**Found by** a model acting as an independent tester. Only some files had a `--list` column. One came again with it, and the night exited 0.

**Cause.** `HashRows` adds the items of every list, also to a hash that is to leave optional columns out.

**What stayed open.** [The attempt for all optional columns](optional-column-hides-whole-file.md) missed this case, and was undone.

**Test.** `tests/bugs/trained-once/optional-list-hides-whole-file.py`, which failed until then.

**Later fix.** Such a series is now refused until it [gives `--id`](../row-ids.md), which makes a repeat certain.
