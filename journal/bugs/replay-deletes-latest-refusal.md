# The steps of replays pushed out the latest refusal

- **Found by:** A model acting as an independent tester.
- **How it showed:** Two replays removed the only refused version.
- **Cause:** Steps and refusals were counted together against `--keep`.
- **Fix:** They are counted apart, and a publication spares the latest refusal.
- **Cost:** None.
- **Test:** `tests/bugs/replay/replay-deletes-latest-refusal.py`.
