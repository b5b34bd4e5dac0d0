# Rows that came again with other optional columns are trained twice

**Found by** models acting as testers of [an earlier fix](optional-column-hides-repeat.md). A file came again with a column filled in, with one of its two optional columns, or under a `key=value` folder. Or half of it came again without its column.

**Cause.** Each of those changes every row's hash, and the one further digest covers only a whole file without all such columns.

**What stayed open.** One fix was built and undone. A night also stored digests and a sample of its rows' *cores*, which leave the optional columns out. Files were grouped by the optional columns that they filled, and only different groups were compared.
A whole file needed about 20 different cores. A part needed ten shared rows of each label, and at most one changed label for 20 shared clicks.

That found the cases above, but a core can lack all that tells two nights apart, and ordinary nights were refused:

- [Two sources with the same users and lasting labels](lasting-labels-taken-for-repeat.md), on every night after the first.
- [Small files without clicks](clickless-file-taken-for-repeat.md), on 2 of 5 random nights of 20 such files.

It also missed a column that every file had gained, part of a weighted file, [lists](optional-list-hides-whole-file.md), and [nights whose optional columns differ](fewer-optional-columns-hide-whole-file.md).

Two narrower rules were considered and not built. Comparing only where one group's columns are among the other's would still refuse lasting labels if one source has no columns of its own. Asking for both labels in a whole file would mend only the second case.

**Test.** In `tests/bugs/trained-once`, `optional-column-hides-whole-file.py`, `optional-column-hides-partial-repeat.py`, `optional-column-hides-weighted-part.py` and `optional-column-filled-everywhere.py` failed until then.
A further attempt must pass `optional-columns-refuse-no-new-night.py` and the scripts of the two refusals.

**Later fix.** Such a series is now refused until it [gives `--id`](../row-ids.md), which makes a repeat certain.
