# Weighted epochs of `deep` learnt rows by heart

**Found by** a model acting as a tester. With a weight of 100, three epochs had 13% more loss than one.

**Cause.** A restart keeps a share of an embedding that grows with its squared gradients, so one heavy click passed for thousands.

**Fix.** [The unit of heavy weights](deep-learns-less-from-more-trials.md). Three epochs now equal one.

**Test.** `tests/bugs/weights/weighted-epochs-of-deep-learn-by-heart.py`.

**Cost.** None.
