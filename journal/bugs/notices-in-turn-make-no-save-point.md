# Notices in turn made no save point

**Found by** a tester, which is a model.

**How it showed.** A ring's machines were reclaimed one after another, with no spare. Everything was lost.

**Cause.** When the last one got notice its shards could not commit, and a cut waited until they could.

**Fix.** A last cut takes the part of a lone primary. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notices-in-turn-make-no-save-point.py`.
