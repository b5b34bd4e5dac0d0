# Labels such as `1.534` and `1,534` were misread or skipped

**Found by** a model acting as a tester. The rare `1,534` was a lead without a script.

**How it showed.** `1.534 €` beside `987 €` was learnt as 1.534, and the model predicted half of the mean. Rare amounts like `1,534` were skipped as damage, which lost 8% of the sum.

**Cause.** Each label was parsed by itself. Nothing asked how its column writes numbers.

**Fix.** The sample of labels settles each amount's marks, and a series remembers them for hours that show nothing.

| The other amounts | `1,534` | `1.534` |
| --- | --- | --- |
| Have decimal points, or all have three decimals after a point | 1534 | 1.534 |
| Have decimal commas | 1.534 | Refused |
| Are whole | 1534, as for features | Refused |
| Have both marks, or show nothing | Refused | Refused |

A refused amount stops the job wherever it lies. The largest amounts are the ones with a mark, and they may be too few for any sample. A number that Parquet stores is never in doubt.

We did not read `1.534` as 1534 beside whole numbers. A shop with whole prices and a rare converted one writes the same bytes, and that guess would be off by a factor of 1,000.

**Wrong guess:** that the sample had the labels' texts. It had `12` for `12.000`, so a column with three decimals throughout would have been refused.

**Tests.** `amount-with-thousands-mark-misread.py`, `rare-marked-amount-is-lost.py` and `same-logs-mean-the-same-everywhere.py`. All failed before.

**The same mistake in features.** A numeric column read `1.534 €` as a fraction too, so a caller's 1534 met no weight. A new, undeclared column is refused if its sample has 20 different such values, 20 others, and no plain decimal point. `--numeric` takes them as fractions. Columns that a model has learnt read as before. `feature-with-thousands-mark-misread.py` failed without this.
