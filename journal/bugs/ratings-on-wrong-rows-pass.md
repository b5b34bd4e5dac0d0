# Ratings on the wrong rows were published

**Found by** a model acting as an independent tester, at 71d9c1c. The RMSE on sound rows went from 0.59 to 0.93, where a constant has 0.94.

**Cause.** `no-signal` rests on the loss during training, which shows nothing once rows come a second time. So it was off for ratings, and for several epochs.

**Fix.** Such a warm job without a held-out comparison has the parent score a sample of its training rows. For ratings the night is refused if the parent is surely 5% worse than a constant, after an earlier night on which it gained. A mere fall is allowed, since new users and items cause one.

**Cost.** Workers read the parent's weights for those rows, as they do with `--eval`. The second night of a series of ratings has no earlier gain to go by.

**Test.** `tests/bugs/gate/ratings-on-wrong-rows-pass.py`, which fails without the fix.
