# A stopped last replica kept a job waiting

- **Found by:** A model acting as an independent tester.
- **How it showed:** Of two replicas, one's machine is lost, and the other's process is stopped and never continued.
- **Cause:** The master [keeps a last replica](../ending-a-server.md) whose disk it cannot yet prove, and nobody sent it `SIGCONT`.
- **Fix:** Its agent sends that after 10 s. The master ends any other stopped server within a second, so one that is still there is needed. The script's job goes on after 14 s. A pause that ends is within every proof, so the rule for ending a server is unchanged, and no message is new.
- **Not built:** Having the agent check the files, so that the master could end the process. That needs a second reader of the log's format, takes as long as a load, and still waits for good if the files are damaged.
- **Cost:** A server that someone has stopped on purpose runs again after 10 s. A debugger's stop is not affected, and neither is a frozen container, which stops the agent too.
- **Tests:** `tests/bugs/replicas/stopped-last-replica-waits-for-lost-machine.py` and `Stalls.AStoppedLastReplicaIsContinued`.
