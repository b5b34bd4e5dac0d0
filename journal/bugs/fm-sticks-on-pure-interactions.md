# `fm` can miss an interaction for good (open)

**Found by** [our own measurements](../interactions.md#the-first-factors). On the script's night, where no column predicts alone, 8 of 24 replayed seeds end at a loss of 0.55 to 0.57, and the others near 0.52.

**Cause.** Unknown. It is not the delay alone: the first seed sticks without any.

**Tried.** We guessed that a pair's weight falls to 0 while its factors are noise, and so stops their gradients. With 10 and 40 times the pair weights' beta, 8 and 15 of the 24 seeds ended above 0.54.

**Test.** `tests/bugs/learning/fm-sticks-on-pure-interactions.py`, which is expected to fail.
