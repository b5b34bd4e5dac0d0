# A stopped last replica keeps a job waiting

- **Found by:** A model acting as an independent tester.
- **How it showed:** Of two replicas, one's machine is lost, and the other's process is stopped and never continued.
- **Cause:** The master [keeps a last replica](../ending-a-server.md) whose disk it cannot yet prove.
- **Fix:** **Open,** and none was tried. The sync note would usually prove the disk, but only the successor reads it. If the disk were damaged, ending the process would lose a job that a `SIGCONT` saves. A cure must have the agent check the files first.
- **Cost:** None.
- **Test:** `tests/bugs/replicas/stopped-last-replica-waits-for-lost-machine.py` is expected to fail.
