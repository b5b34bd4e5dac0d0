# A new writer of fractions got the next night refused

- **Found by:** A model acting as a tester.
- **How it showed:** A writer went from `9.6` to `9.60` late in a night, and `slices` refused the next one.
- **Cause:** The night with both spellings set off the [rule that kept versions apart](versions-4-1-and-4-10-merged.md), so `9.60` had almost no weight.
- **Fix:** That rule is undone.
- **Cost:** `4.1` and `4.10` are one value in a new model.
- **Since then:** [A category is its text](../categories-are-text.md), which undoes this fix on purpose. Its script went with it.
