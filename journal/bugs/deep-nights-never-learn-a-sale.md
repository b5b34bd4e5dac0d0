# Nights of `deep` never learnt a sale

**Found by** a model acting as a tester. After 21 nights the loss on a sale's day was 0.9% above that of one job on the same rows.

**Cause.** A value that all of a night's rows have got no gradient, lest it take a share of the level.

**Fix.** Once the level table has seen the value come back, it corrects that level, so only the value's linear weight is held. The gap is 0.1%.

**Test.** `tests/bugs/levels/deep-nights-never-learn-a-sale.py`.

**Cost.** None.
