# An hour without an order was refused

**Found by** a model acting as a tester. A small shop's hourly jobs exited 3 as `one-class`.

**Cause.** An output without a positive label was refused however few the series would expect.

**Fix.** It is refused only if a mean of 0 is odd for the series.

**Test.** `tests/bugs/gate/hour-without-an-order-is-refused.py`.

**Cost.** None.
