# A lower rate revived weights under L1

**Found by** a model acting as an independent tester. 250 weights became 40,500.

**Cause.** The state holds a value before L1, and what L1 takes off is divided by a term with the rate in it.

**Fix.** A warm start rescales that part, so values and sums of gradients both stay.

**Cost.** One more pass over each imported row under L1.

**Tests.** `tests/bugs/learning/lower-rate-undoes-l1.py`, and `src/submit/warm_start_test.cc`.
