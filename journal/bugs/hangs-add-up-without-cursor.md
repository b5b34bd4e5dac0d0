# Separate hangs add up when steps leave the cursor alone

**Found by** a model acting as an independent tester. A custom worker took many steps on one batch, and its fourth hang cost 2 minutes.

**Cause.** The fix of [crashing-worker-never-fails](crashing-worker-never-fails.md) cleared the count of hangs, like that of crashes, only when the cursor moved.

**Fix.** A custom worker's saved step that pushes something clears the count of hangs. Crashes still need the cursor to move.

**Cost.** None.

**Tests.** `tests/bugs/hangs/hangs-add-up-without-cursor.py`, `Progress.HangsDoNotAddUpOverStepsThatLeaveTheCursorWhereItWas`.
