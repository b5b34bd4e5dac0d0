# A bare promote published the version that was just rolled back

- **Found by:** A model acting as an independent tester.
- **How it showed:** After `promote m 3` and `rollback`, `promote` made version 3 current again.
- **Cause:** It took the latest version that had ever been withheld, whatever its state.
- **Fix:** If that one has been rolled back, it exits 2 and asks for a number.
- **Cost:** None.
- **Test:** `tests/bugs/versions/promote-undoes-rollback.py`.
