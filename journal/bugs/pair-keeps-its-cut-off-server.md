# Of two replicas, the one that was cut off stayed

- **Found by:** A model acting as an independent tester. The simulator found it too.
- **How it showed:** A server's machine lost its links to all but the master. Its healthy peer was replaced, and that one's successors for ever.
- **Cause:** The two ends of a link looked equally guilty, and a last replica cannot move.
- **Fix:** [A survey](../link-surveys.md) comes before the verdict.
- **Cost:** That verdict comes up to 2 s later.
- **Test:** `tests/bugs/placement/pair-keeps-its-cut-off-server.py`.
