# The versions 4.1 and 4.10 were one category

- **Found by:** A model acting as an independent tester.
- **How it showed:** They clicked at 5% and 30%, and got the same score, even under `--categorical`. Release 0.2.0 kept them apart.
- **Cause:** Every new category [read a fraction in one way](../one-encoder.md), whoever wrote it.
- **Fix:** A category whose sample has a fraction both with and without more zeros reads its values as 0.2.0 did, for good. That may begin on any night, as long as no sampled value has been read in another spelling, so that none loses its weight.
- **Cost:** A night in which one writer has `9.6` and another `9.60` parts those too. A column that has learnt `4.10` as `4.1` before it meets both keeps them as one: `versions-merged-for-good.py` stays open. Parting them then would give the weight of the one to the other.
- **Test:** `tests/bugs/operator/versions-4-1-and-4-10-merged.py`, `tests/bugs/nights/later-version-merged-with-earlier.py`, and `ACategoryKeepsVersionsApartThatDifferInTheirLastZeros`.
