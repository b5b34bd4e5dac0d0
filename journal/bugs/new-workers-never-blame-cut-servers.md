# Servers that no new worker could reach were never blamed

- **Found by:** A model acting as an independent tester.
- **How it showed:** The workers' machines were cut from the machines on which the servers started. Workers were replaced for ever, beside idle machines that they could reach.
- **Cause:** The fix of [cut-rack-takes-task-machine-by-machine](cut-rack-takes-task-machine-by-machine.md) ignored every worker that had never reached a server.
- **Fix:** Such a worker counts again if no machine that could run it has got through in the survey.
- **Cost:** None measured.
- **Test:** `tests/bugs/placement/new-workers-never-blame-cut-servers.py`.
