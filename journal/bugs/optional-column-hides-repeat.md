# A file that came again without an optional column was trained twice

**Found by** a model acting as an independent tester. One of the first night's two files had a further column. The second night had its rows again without it, and no job needed any `--accept`.

**Cause.** Without the column, every row has another hash. `uncompared` objects only to the loss of a column that all files had.

**Fix.** Where only some files have a column, each file also gets a digest without such columns. It takes the place of the one without a folder's keys, which a file outside `key=value` folders does not need. A later file with that digest is refused.

Parts of a file, and files that keep another such column, are [still open](optional-column-hides-whole-file.md).

**Cost.** Such nights hash their rows twice. Not measured.

**Test.** `tests/bugs/trained-once/optional-column-hides-repeat.py`, which failed before.

**Later fix.** Such a series is now refused until it [gives `--id`](../row-ids.md), which makes a repeat certain.
