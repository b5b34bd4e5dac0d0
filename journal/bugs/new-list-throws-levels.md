# A new list threw the levels

**Found by** a model acting as a tester. Monday scored 1.71.

**Cause.** The probe's old rows had an empty list, which no real row had, and the job moved part of the level into the frequent items.

**Fix.** The probe [begins anew](../chance-and-the-probe.md#columns-that-come-and-go) when a list or a vector comes. All days score 1.00 to 1.02. A series of six outputs that gained a vector of 4,096 numbers had written a report of 17 MB, and one such series now wrote 0.8 MB.

**Test.** `tests/bugs/levels/new-list-throws-levels.py`, and a case in `probe_test.cc`.

**Cost.** That one night's change in the mix of traffic passes for a change of the level.
