# The versions 4.1 and 4.10 were one category

- **Found by:** A model acting as an independent tester.
- **How it showed:** They clicked at 5% and 30%, and got the same score, even under `--categorical`. Release 0.2.0 kept them apart.
- **Cause:** Every new category [read a fraction in one way](../one-encoder.md), whoever wrote it.
- **Tried:** A category whose sample had a fraction both with and without more zeros read its values as 0.2.0 did, for good.
- **Why it was undone:** The same sign comes from two writers of one price. [One row of `9.60`](one-row-parts-spellings-for-good.md) parted the spellings for good, and [a change of writer](new-writer-of-fractions-refused.md) got a night refused, which no threshold would mend. A column that learnt `4.10` first still merged the two, and a little-used one gave `4.10` the weight of `4.1` after a night without the pair.
- **Still open:** The two are one value in a new model. Write a letter before each version.
- **Test:** `tests/bugs/spelling/versions-4-1-and-4-10-merged.py`, which is expected to fail.
