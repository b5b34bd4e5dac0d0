# Zip codes that got their first leading zero on a later night scored as unseen

- **Found by:** A model acting as an independent tester.
- **How it showed:** A column had five-digit codes and `unknown`, and `02134` from the second night on. The number and the text 2134 scored as unknown.
- **Cause:** Since [padded-night-drops-learnt-weights](padded-night-drops-learnt-weights.md), only the first night could give such a column a width.
- **Fix:** In a column of codes, leading zeros make no difference, whenever they come: [the first numbers settle it](../leading-zeros.md).
- **Cost:** See that page.
- **Test:** `tests/bugs/spelling/later-zeros-among-words-score-as-unseen.py`, and `TheFirstNumbersSettleWhatLeadingZerosMeanInAnInferredColumn`.
