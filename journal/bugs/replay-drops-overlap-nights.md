# replay dropped nights that shared a path

**Found by** a model acting as an independent tester, before release 0.3.0. Three nights from `today/` with `--accept overlap` became one, with exit 0.

**Cause.** Any such night was taken for a correction of the first.

**Fix.** `replay` exits 2 unless no night would be lost. [replay-takes-patch-for-correction](replay-takes-patch-for-correction.md) has the rule and its cost.

**Test.** `tests/bugs/replay/replay-drops-overlap-nights.py`, which fails without the fix.
