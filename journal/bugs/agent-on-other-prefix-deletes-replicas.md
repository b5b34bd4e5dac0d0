# Agents on another prefix deleted a job's replicas

**Found by** a model acting as an independent tester, at 71d9c1c. Three seconds with the wrong `--store` made a cancelled job impossible to resume.

**Cause.** Any job that the present store did not list counted as forgotten.

**Fix.** A cluster is named after its first job, and a state folder notes each job's cluster in `cluster-of/JOB`. Only that cluster, or one that lists the job as spent, removes its files.

**Cost.** The files of a cluster whose store is lost, and old logs of earlier releases, stay until they are deleted by hand.

**Test.** `tests/bugs/store/agent-on-other-prefix-deletes-replicas.py`, which fails without the fix.
