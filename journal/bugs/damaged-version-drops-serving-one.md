# A damaged version left a Python scorer without the one that was scoring

**Found by** a model that tested the fixes. Every request failed from then on.

**Cause.** [A fix](mixed-callers-lose-old-version.md) let the version before score short requests. A refresh frees that one to make room for the next.

**Fix.** It frees whichever of the two the latest call did not get.

**Cost.** None.

**Test.** `tests/bugs/serving/damaged-version-drops-serving-one.py`, which fails without the fix.
