# Columns on the wrong rows were published

**Found by** a model acting as a tester. The manual called it a limit: two of six columns were shuffled, and the loss rose by 1%.

**Cause.** The check of slices judged each value alone, and no single value had moved beyond its allowance.

**Fix.** It also judges a column's values together. A column is refused if tonight's values differ only by chance, their past lifts are surely wrong, and no recent night was as flat. A column of under eight frequent values is spared, since an experiment that ends looks the same. So is a night in which no column predicts, which `no-signal` refuses.

**Test.** `tests/bugs/gate/shuffled-columns-pass.py`.

**Cost.** A sound night on which a column of ids stops predicting for the first time needs `--accept slices:COLUMN`. The gate refused none of 80 sound nights of `bench/gate_months.py --seeds 2000 2010 --nights 8`.
