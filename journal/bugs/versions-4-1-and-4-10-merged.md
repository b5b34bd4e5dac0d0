# The versions 4.1 and 4.10 were one category

- **Found by:** A model acting as an independent tester.
- **How it showed:** They clicked at 5% and 30%, and got the same score, even under `--categorical`. Release 0.2.0 kept them apart.
- **Cause:** Every new category [read a fraction in one way](../one-encoder.md), whoever wrote it.
- **Tried:** A category whose sample had a fraction both with and without more zeros read its values as 0.2.0 did, for good.
- **Why it was undone:** The same sign comes from two writers of one price. [One row of `9.60`](one-row-parts-spellings-for-good.md) parted the spellings for good, and [a change of writer](new-writer-of-fractions-refused.md) got a night refused, which no threshold would mend. A column that learnt `4.10` first still merged the two, and a little-used one gave `4.10` the weight of `4.1` after a night without the pair.
- **Fix:** [A category is its text](../categories-are-text.md). The two now score 0.05 and 0.29. A series that 0.3.0 began gains `COL.text`.
- **Cost:** A writer that goes from `9.6` to `9.60` makes new values.
- **Test:** `tests/bugs/spelling/versions-4-1-and-4-10-merged.py`, and `ADeclaredCategoryIsItsText`.
