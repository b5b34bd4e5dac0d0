# One lost machine failed the job if the agents had no port to spare

**Found by** a model acting as an independent tester, at 3aead47. The lost server went beside another, could not listen, and was counted as crashing. Release 0.2.0 does the same.

**Cause.** Placement and submission counted memory and disk, but not ports.

**Fix.** An agent reports how many of its `--ports` servers may take, and that counts as room everywhere. A job with too few is refused.

**Cost.** With no port to spare, a lost server stays lost until a machine comes.

**Test.** `tests/bugs/placement/ports-run-out-after-loss.py`, which fails without the fix.
