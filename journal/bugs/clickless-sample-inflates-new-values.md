# A sample without a click inflated unseen values

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** If `train`'s small sample happens to hold no click, `deep` scores unseen values many times too high. The night has 500,000 rows of
500 bytes, and a steady 0.1% of clicks. The sample is 1 MiB, or 2,100 rows, so one such night in eight has no click in it. The script gets one by
moving the two or three earliest clicks further back. Default settings, no fault, exit 0, and the known values are calibrated. But a row with one new
value, such as a new device, scores 2.5 to 5 times the night's click rate. With three new values it scores about 80 times. The same rows in their
first order give under 1.3 times. Warm starts keep the mistake, since only a series' first night sets the bias.

**Cause.** src/learn/models/feature_matrices.cc, InitialBias, gives 0 for a sample with one label, and PlanLevel (src/learn/models/deep/kind.cc) takes
that as the model's level. The way from 50% to 0.1% is then learnt by the embeddings of the frequent values, and a row that lacks them goes back
towards 50%.

**Fix.** `InitialBias` counts a label that the sample lacks as half a row. `lr`, `fm` and PyTorch modules share it. Where clicks are far rarer than
one in two samples, the start is still too high, but by that ratio and not by the way from 50%.

**Cost.** None.

**Test.** `tests/bugs/samples/clickless-sample-inflates-new-values.py`, which fails without the fix.
