# `mf` learnt noisy ratings by heart

**Found by** a tester, which is a model, on heavy-tailed play counts.

**How it showed.** For four small nights the model was worse than biases alone, and on the noisiest ratings worse than their mean. Every night exited 0.

**Cause.** The default of ten epochs suits ratings with little noise.

**Fix.** [A trial on held-out ratings](../noisy-ratings.md) may choose one or two epochs. That page has the cost.

**Tests.** `tests/bugs/learning/mf-learns-noise-by-heart.py` and `mf-learns-heavy-tailed-counts-by-heart.py`.
