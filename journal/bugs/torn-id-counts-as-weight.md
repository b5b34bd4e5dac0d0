# A line torn inside an id refused a weighted night

- **Found by:** A model acting as an independent tester.
- **How it showed:** One line of 50,000 ended early, as `1,site3,48291`, and `lost-clicks` counted 48,291 clicks on it.
- **Cause:** The fix of [short-lines-hide-lost-clicks](short-lines-hide-lost-clicks.md) held every number in a column of words against the torn reading, so the id was taken for the weight.
- **Fix:** A last value may be the start of any word. A column counts as one of words only if no sample had a number in it.
- **Cost:** A short line that could also be torn holds at most one click. The model gains a field.
- **Test:** `tests/bugs/damaged-lines/torn-id-counts-as-weight.py`, which exited with 3, and `AShiftedFieldIsNeverCountedAsLostClicks`.
