# Revenue as the label was published, with the best sites last

**Found by** a model acting as an independent tester.

**How it showed.** The label was 0 in 99% of the rows, and otherwise an amount. The model scored the sites with the large amounts below the others, and was published.

**Cause.** Amounts up to 1 read as click rates. Larger ones were damaged lines, under the 1% that is allowed, and counted as no click. The check for unknown labels needs a value that recurs among at most 100, which amounts do not give.

**Fix.** There are two parts, since the first sample has only some thousands of rows.

- If a tenth of the sampled labels above 0 are above 1, and some are not whole, the input is refused as holding amounts.
- Every label above 1 counts as a lost click. So `lost-clicks` refuses amounts that are too rare for that sample, and rare counts too.

Amounts that all lie between 0 and 1 cannot be told from rates. The model then predicts their mean, which ranks rightly.

**Test.** `tests/bugs/gate/revenue-label-published-backwards.py`, which failed without the fix.
