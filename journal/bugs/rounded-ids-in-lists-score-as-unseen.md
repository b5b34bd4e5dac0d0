# Ids that a float had rounded passed in lists

- **Found by:** A model acting as an independent tester.
- **How it showed:** A list of 64-bit ids, scored as doubles, gave 0.79 for both 0.22 and 0.98.
- **Cause:** The check needed a spelling that is noted only for categories without any word.
- **Fix:** The model notes whether the numbers of a category or list are long whole ones. Rounded floats are then refused, and so is their text in a list.
- **Cost:** The model gains a field.
- **Test:** `tests/bugs/spelling/rounded-ids-in-lists-score-as-unseen.py`, and `tests/cluster/typed_spellings.py`, which scored them.
