# The state folder wrote into the input, and deleted some

**Found by** a model acting as an independent tester, at 71d9c1c. With `--state work --data work/logs`, logs were written into the input, and folders with 19-digit names were removed.

**Cause.** Only a state inside the input was refused, and a name's shape counted as proof of a job.

**Fix.** Input inside the folders that Nightjar sweeps is refused. For deleting, see [agent-on-other-prefix-deletes-replicas](agent-on-other-prefix-deletes-replicas.md).

**Cost.** None.

**Test.** `tests/bugs/reading/state-folder-writes-into-data.py`, which fails without the fix.
