# A replay trained a corrected file twice

- **Found by:** A model acting as an independent tester.
- **How it showed:** A night named a folder, and its correction one file. `replay` published 3900 rows for 2950.
- **Cause:** See [the other trigger](replay-doubles-night-under-shared-names.md).
- **Fix:** The same refusal.
- **Cost:** The same.
- **Test:** `tests/bugs/replay/replay-doubles-corrected-file.py`, which fails without the fix.
