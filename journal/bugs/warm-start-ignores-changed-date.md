# A warm start silently keeps the old value of a large constant that has changed a little

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). A module holds the first day of a sale as a float64 tensor, 20270105, to compare it with the column `day`. The second night has --init and --param sale=20270108. It must be refused, as a changed constant is. It exits 0 with no note, but trains and serves with 20270105. The same holds for a tensor of ids, and for a time in seconds that moves by under an hour.

**Cause.** AreCloseFloats in module_constants.cc allows 2e-6 of the value, for float64 and whole numbers too. Here that is 40. Kind: wrong answer

**Fix.** Two whole numbers must be equal, and the allowance for a float64 no longer grows beyond that of 1.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/warm-start-ignores-changed-date.py`.
