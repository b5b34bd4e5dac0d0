# A changed module ruined a further output unnoticed

**Found by** a model acting as a tester. A slip in the second head took its held-out loss from 0.51 to 0.69, and the job exited 0.

**Cause.** Only the first output was held to the previous report.

**Fix.** Each output is held to its own reported log loss or deviance.

**Test.** `tests/bugs/gate/changed-module-ruins-further-output.py`.

**Cost.** None.
