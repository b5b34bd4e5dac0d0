# A leaked label in a list column was published

**Found by** a model acting as an independent tester. The held-out AUC was 1.000, and calibration on served rows fell to 0.26.

**Cause.** The profile of a list column held only its number of items.

**Fix.** Already fixed by the work for 0.3.0: a list's items are profiled too (`src/gate/profile.cc`), and `slices` names the item.

**Cost.** None.

**Test.** `tests/bugs/gate/leak-in-list-passes.py`, which fails at 71d9c1c. `test_gate_slices.py::test_the_items_of_lists_are_slices` has other faults of items.
