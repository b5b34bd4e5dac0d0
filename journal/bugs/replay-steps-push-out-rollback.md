# A replay's steps pushed out rolled-back versions

- **Found by:** A model acting as an independent tester.
- **How it showed:** After two replays under `--keep 2`, the next night deleted the only rolled-back version.
- **Cause:** Candidates counted among the refused and rolled-back versions.
- **Fix:** They are counted apart.
- **Cost:** A folder may keep up to `--keep` more versions.
- **Test:** `tests/bugs/replay/replay-steps-push-out-rollback.py`, which fails without the fix.
