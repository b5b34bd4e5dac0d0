# A negative loss hid a late divergence

**Found by** a model acting as a tester. A custom worker's model that predicted 8 for ratings of 3 was published.

**Cause.** The master ordered no final check unless the job's loss was positive, and the gate compared only ratios. We first mended only the gate, and the script still failed.

**Fix.** Any loss but 0 gets the check. A negative one is judged by its rise.

**Test.** `tests/bugs/gate/negative-loss-hides-late-divergence.py`.

**Cost.** None.
