# With both L1 and L2, new rows scored too low

**Found by** a model acting as an independent tester. After three epochs over sampled non-clicks with `--l1 1 --l2 10`, new rows scored 0.88 of their true chances.

**Cause.** [The replay](../level.md#the-sample-has-been-trained-on) that takes a sampled row out of a weight counted L2 in the divisor of L1's threshold. The servers do not. So it took weights for moved that were still 0.

**Fix.** The replay uses the servers' threshold. The tester's three nights went from 0.88, 0.93 and 0.97 to 1.00, 1.01 and 1.02.

**Cost.** None.

**Test.** The case with both penalties in `tests/cluster/test_new_rows.py`.

The tester also saw 1.06 on a third night of 20 epochs with `--l2 3`. With the luck of the labels left out, four such nights scored 1.002 to 1.029.
