# A primary whose newest segment is missing sends snapshots in a loop

**Found by** a model acting as an independent tester. It sent 255 snapshots in 45 s, and no replica caught up.

**Cause.** It went on appending to the file that had no name, so the entries after each snapshot could not be read back either.

**Fix.** After any failed read the log goes on in a new segment. The replica counts as mended only once a snapshot covers all that the old segments held.

**Cost.** Usually one more snapshot after damage.

**Tests.** `tests/bugs/replicas/missing-segment-loop.py`.
