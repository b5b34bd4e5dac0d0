# A price of a few whole amounts may change its unit when it is due

**Found by** a model acting as a tester of the fixes, at 646f021. **Still open.**

**Cause.** Such a column is a category, so two accepted changes teach `unseen` a lifetime, as for ids. A third change after the same interval then passes.

**Tried.** Numbers [were excluded](unit-change-passes-when-due.md). Whole amounts cannot be told from numeric ids, and a limit on their count would be one more guess. `--numeric` avoids it.

**Test.** `tests/bugs/gate/listed-prices-change-unit-when-due.py`, which is expected to fail.
