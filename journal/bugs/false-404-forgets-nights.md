# One false 404 made a model forget its nights

- **Found by:** A model acting as an independent tester.
- **How it showed:** After a night with `--accept overlap`, a repeated night was trained twice.
- **Cause:** One 404 for the parent's list of inputs was believed.
- **Fix:** See [the other trigger](false-404-repeats-first-night.md).
- **Cost:** The same.
- **Test:** `tests/bugs/versions/false-404-forgets-nights.py`, which fails without the fix.
