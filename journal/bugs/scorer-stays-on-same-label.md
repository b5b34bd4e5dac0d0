# Scorers kept an old version although the label was the same

**Found by** a model that tested the fixes. A header that said `stars` for `rating`, or `--positive click` for `Click`, stopped them from following the folder.

**Cause.** The fix of [server-takes-up-other-label](server-takes-up-other-label.md) compared more strictly than training reads.

**Fix.** Only `csv` has its label's name compared, and `--positive` is compared in the reader's spelling.

**Cost.** None.

**Test.** `tests/bugs/serving/scorer-stays-on-same-label.py`, which fails without the fix.
