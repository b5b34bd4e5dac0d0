# A sampled history froze the level of whole nights

**Found by** a model acting as a tester. Three nights after a rise, the model predicted 0.82 of the clicks.

**Cause.** The nights of weight 1 shared the dispersion of a history of weight 100.

**Fix.** That of [the one heavy row](one-heavy-row-erases-hours-and-weekends.md). It now predicts 0.98.

**Test.** `tests/bugs/levels/sampled-history-freezes-level-of-full-nights.py`.

**Cost.** None.
