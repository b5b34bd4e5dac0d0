# Each night of ratings spoilt the model

**Found by** a model acting as an independent tester. Four sound nights raised the RMSE by 15.6%.

**Cause.** Ten passes at the full rate fitted each user to tonight's few ratings.

**Fix.** Epochs, step sizes and the default L2 follow from all ratings of the series. The same nights now lower the RMSE by 0.4%. See [nights of ratings](../nights-of-ratings.md).

**Cost.** The model format gains `series`.

**Tests.** `tests/bugs/learning/mf-night-spoils-history.py`.
