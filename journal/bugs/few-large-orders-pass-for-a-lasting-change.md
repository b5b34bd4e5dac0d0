# A few large orders passed for a lasting change

**Found by** a model acting as a tester. Five large orders after 18:00 had the next day's orders valued at 1.83 times their worth.

**Cause.** The level table took an amount's weight for that many independent trials, so five orders looked like a sure change.

**Fix.** One more counter sums each row's squared, weighted distance from the usual rate. The fit, the filter and the search for changes divide their information by that dispersion. The figure is now 1.08, on a night whose own mean was 1.17.

**Test.** `tests/bugs/levels/few-large-orders-pass-for-a-lasting-change.py`.

**Cost.** One counter for each output.
