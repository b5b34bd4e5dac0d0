# --out inside --data passed through a link

**Found by** a model acting as an independent tester, at 71d9c1c. The next run read the model's files as input.

**Cause.** Folders were compared as text.

**Fix.** `CheckFoldersAreApart` compares them with their links followed.

**Cost.** None.

**Test.** `tests/bugs/reading/out-inside-data-through-link.py`, which fails without the fix.
