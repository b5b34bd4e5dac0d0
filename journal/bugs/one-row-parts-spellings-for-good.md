# One row parted the spellings of a fraction for good

- **Found by:** A model acting as a tester.
- **How it showed:** One row of 20,000 had `9.60` among prices. Two clean nights later, `9.6` scored 0.45 and `9.60` 0.22.
- **Cause:** One row of each spelling set off the [rule that kept versions apart](versions-4-1-and-4-10-merged.md).
- **Fix:** That rule is undone.
- **Cost:** `4.1` and `4.10` are one value in a new model.
- **Since then:** [A category is its text](../categories-are-text.md), which undoes this fix on purpose. Its script went with it.
