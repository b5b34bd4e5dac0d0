# Weighted `deep` followed the chance of its last rows

**Found by** a model acting as a tester. With a weight of 100 on every row, steady nights were published at 0.75 to 1.04 of their click rate.

**Cause.** The filter took one click of weight 100 for 100 clicks.

**Fix.** The same dispersion as for [large orders](few-large-orders-pass-for-a-lasting-change.md). The nights now score 0.98 to 1.02.

**Test.** `tests/bugs/weights/weighted-deep-follows-chance-of-last-eighth.py`.

**Cost.** None beyond that counter.
