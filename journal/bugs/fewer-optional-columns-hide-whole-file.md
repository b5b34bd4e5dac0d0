# A file was trained twice once another column was no longer optional

**Found by** a model acting as an independent tester. A file came again with a further optional column. Another column, which it always had, was in every file for the first time.

**Cause.** The further column changes every row's hash. Leaving out each night's optional columns does not help, since the two nights then hash different columns.

**What stayed open.** [The attempt for all optional columns](optional-column-hides-whole-file.md) missed this case, and was undone.

**Test.** `tests/bugs/trained-once/fewer-optional-columns-hide-whole-file.py`, which failed until then.

**Later fix.** Such a series is now refused until it [gives `--id`](../row-ids.md), which makes a repeat certain.
