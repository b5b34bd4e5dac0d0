# A list or a vector that told the day got wrong levels

**Found by** a model acting as a tester. With the weekday's sine in a vector, `deep` scored days at 0.85 to 1.20. With an item such as `dow:5`, a module scored Monday at up to 1.33.

**Cause.** The probe measured a weekday by swapping that feature alone, so it missed what the model had learnt from those entries.

**Fix.** The probe [swaps such entries too](../chance-and-the-probe.md#entries-that-tell-the-day). All days score 0.98 to 1.01.

**Test.** `tests/bugs/levels/deep-with-weekday-in-vector-gets-stale-levels.py`, `tests/bugs/modules/weekday-in-list-gets-stale-levels.py` and `telling_entries_test.cc`.

**Cost.** One pass over the probe's entries for each of the table's columns.
