# A subfolder behind an absolute link was read as a file

**Found by** a model acting as a tester of the fixes, at f08cc22. A night was published with half its rows. The first fix of absolute-links-list-as-empty caused it.

**Cause.** Servers that write absolute links may give folders no closing slash, and the subfolder's index page then counted as a few damaged lines.

**Fix.** Such a page is refused by name.

**Cost.** Its files must be named one by one, as before.

**Test.** `tests/bugs/reading/absolute-folder-link-read-as-file.py`, which fails without the fix.
