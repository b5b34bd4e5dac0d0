# Two peers that shared a machine could not share its replacement

**Found by** a model acting as an independent tester. One server of a cancelled job moved, the other was lost with the drained machine, and the job could not go on.

**Cause.** A handover never put a server beside a peer.

**Fix.** A server may join a peer that the same agent has just handed over, since the two shared a machine before. A machine without a peer still comes first.

**Cost.** None. An agent that restarts between the two moves forgets the first.

**Test.** `tests/bugs/handover/shared-machine-cannot-hand-over.py`, which fails without the fix.
