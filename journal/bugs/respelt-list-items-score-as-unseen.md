# A list's respelt items scored as unseen

**Found by** a model acting as an independent tester.

**How it showed.** Items in Latin-1, without their zeros or in capitals passed, where a category was refused.

**Cause.** `NoteSpelling` returned early for lists.

**Fix.** That exception is deleted, and so is the one for `longest_padded`.

**Test.** `tests/bugs/spelling/respelt-list-items-score-as-unseen.py`, which failed without the fix. `value-gets-one-verdict.py` checks the rule, and gave 128 wrong verdicts before.
