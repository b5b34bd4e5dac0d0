# Servers that loaded steadily were killed as hung

**Found by** a model acting as an independent tester. After a power cut, all three were killed three times, and tasks went on after 75 s.

**Cause.** A load was timed as a whole, with an allowance that counted sparse matrices and the log as nothing.

**Fix.** Already fixed by the work for 0.3.0: the allowances by size are gone, and [a load that shows progress may take any time](../stalls.md#loads-and-exports).

**Cost.** None.

**Test.** `tests/bugs/hangs/steady-load-killed-as-hung.py`, which fails at 71d9c1c. `Progress.ALoadThatShowsProgressMayTakeAnyTime` has the rule.
