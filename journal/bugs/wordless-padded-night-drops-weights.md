# One padded night without words took the weights from a column's short numbers

- **Found by:** A model acting as an independent tester.
- **How it showed:** A series had learnt the stores `1` to `999` and `unknown`. After one night with `007` and no `unknown`, the stores below 100 had lost their weights.
- **Cause:** A later night of only numbers could still set the width to which all are filled up.
- **Fix:** No later night changes the width: [the first numbers settle it](../leading-zeros.md). The padded night now trains the same weights as the others.
- **Cost:** A column that 0.2.0 learnt gets a width only if that release had found it padded.
- **Test:** `tests/bugs/spelling/wordless-padded-night-drops-weights.py`, and `TheFirstNumbersSettleWhatLeadingZerosMeanInAnInferredColumn`.
