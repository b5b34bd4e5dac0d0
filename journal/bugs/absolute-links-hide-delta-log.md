# Absolute links hid a Delta table's log

**Found by** a model acting as a tester of the fixes, at 0587533. A table's files that were named one by one were trained, removed ones included, with exit code 0.

**Cause.** The search for a table's marker took an index page with only absolute links for no marker.

**Fix.** The refusal of such a page carries its names, and the search looks at those.

**Cost.** None.

**Test.** `tests/bugs/reading/absolute-links-hide-delta-log.py`, which fails without the fix.
