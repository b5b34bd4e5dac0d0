# A long step was cut off for ever, if each successor first pushed in empty steps

**Found by** a model acting as an independent tester. A batch took 9 s, and was begun eight times in a minute.

**Cause.** [A saved step that pushes something clears the count of hangs](hangs-add-up-without-cursor.md). A successor that catches up with empty steps may push in those too, and so came to the long step with the shortest limit each time.

**Fix.** The master also counts the cuts at one place of the cursor, each as half a try. It forgets them when the cursor moves, or an attempt has saved steps for 30 s.

**Cost.** Such a step of over 15 s takes six restarts. Seven separate hangs on one batch, each within 30 s of a restart, cost two minutes.

**Tests.** `tests/bugs/hangs/empty-pushes-keep-long-step-killed.py`, and `Progress.ALongStepGetsThroughThoughEachSuccessorFirstSavesOthersOnTheSameBatch`.
