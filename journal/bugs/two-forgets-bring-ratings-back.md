# Two `forget` commands brought ratings back

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** The slower command wrote back a copy of the ratings that it had read before the other's change.

**Cause.** The copies were written without a condition.

**Fix.** Each copy is swapped, and read again if it has changed.

**Test.** `tests/bugs/forgetting/two-forgets-bring-ratings-back.py`.
