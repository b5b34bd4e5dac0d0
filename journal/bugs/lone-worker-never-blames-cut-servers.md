# A job's only worker was restarted for ever beside servers that it could not reach

- **Found by:** A model acting as an independent tester.
- **How it showed:** The worker went from machine to machine, though idle machines could have taken the servers.
- **Cause:** A worker that reaches no server at all never counted against them.
- **Fix:** Once every machine that could run it has failed, one server moves to a machine that has had no trouble. The others follow if the worker reaches that one.
- **Cost:** If the fault is the workers' after all, one healthy server moves every 10 s or more, until no such machine is left.
- **Test:** `tests/bugs/placement/lone-worker-never-blames-cut-servers.py`.
