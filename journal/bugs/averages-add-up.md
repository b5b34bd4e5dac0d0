# A new site scored a third too high when crosses shared its effect

**Found by** a model acting as an independent tester, at 9f74fe1. With three crosses of the site, a new or empty one scored 1.33 times the mean over known sites.

**Cause.** Each column's average allows for the covariance of its weights with all others. Where two columns were unseen at once, theirs was counted twice.

**Fix.** The level sample also gives the covariance of each pair of columns. The model keeps those of 0.003 or more as `overlaps`, and every scorer subtracts one from a row that takes both averages. Taking half of it from each average would have needed no new field, but would be wrong when only one of them is unseen. [Wide models](averages-add-up-in-wide-models.md) came later.

**Cost.** A field is added to the model. Scoring tests the values of overlapping columns twice, and the level sample takes a sum for each pair. Neither was timed.

**Test.** `tests/bugs/learning/averages-add-up.py`, which fails without the fix.
