# `deep` learnt less from more trials

**Found by** a model acting as a tester. With 1,000 showings a row its loss was 3.0% above that with 10.

**Cause.** Its damping takes squared gradients for clicks, and heavy rows were not scaled down.

**Fix.** A new series of `deep` divides its weights by their unit, also above 1. The loss is now 1.4% below. An older series keeps its unit, since its stored squares are in it.

**Test.** `tests/bugs/weights/deep-learns-less-from-more-trials.py`.

**Cost.** None.
