# `replay` refused after a rollback past a damaged base

**Found by** a model acting as an independent tester. After `rollback` to the version before a damaged chain, `replay` said that the model held no later night.

**Cause.** It took the nights from the current version alone, and the damaged versions could not be made current again.

**Fix.** If VERSION is the current one, `replay` takes the nights of its latest descendant that was rolled back, and says so. It reads only that version's list of inputs.

**Test.** `tests/bugs/deltas/replay-refuses-after-damaged-base.py`.
