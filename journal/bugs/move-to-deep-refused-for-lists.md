# The gate refused a move from `lr` to `deep` if the logs had a list

**Found by** a model acting as an independent tester.

**How it showed.** It said that the usual values of the list were gone, though none had changed.

**Cause.** `deep` tags a list's items, so they have other hashes. `ForgetRecodedValues` knew that of a column's own values, and not of its items.

**Fix.** It forgets the parent's items too when their tags or table differ. `CheckColumnsRemain` no longer demands features that a warm start had added, such as `COL.cuts2`.

**Test.** `tests/bugs/spelling/move-to-deep-refused-for-lists.py`, which failed without the fix.
