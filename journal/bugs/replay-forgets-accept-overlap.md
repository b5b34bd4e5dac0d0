# A replay refused a night that had --accept overlap

- **Found by:** A model acting as an independent tester.
- **How it showed:** A replay of unchanged input exited 2.
- **Cause:** The option is recorded apart from the night's arguments, and was not put back.
- **Fix:** `replay` passes it to the nights that had it.
- **Cost:** None.
- **Test:** `tests/bugs/replay/replay-forgets-accept-overlap.py`, which fails without the fix.
