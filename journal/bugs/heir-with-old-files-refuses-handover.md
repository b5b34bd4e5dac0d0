# A machine with old files of a server refused to take it over

**Found by** a model acting as an independent tester. A drain beside that idle machine lost a cancelled job's replicas.

**Cause.** An agent never replaced a server's folder, and only a running master has stale folders removed.

**Fix.** The heir removes the old folder if the saved state expects nothing of it, and the job has not run since the sender saw it. It never removes a folder that was handed over since the job's last run, because that sender may yet record it. An empty folder, `N-taken-RUN`, marks those.

**Cost.** That mark in the state folder. A copy that was delivered and never recorded [is confirmed by the next](unrecorded-handover-blocks-heir.md).

**Test.** `tests/bugs/handover/heir-with-old-files-refuses-handover.py`, which fails without the fix.
For a time it did not: the drain had another heir, and a twin of the other copy saved the job anyway. It now has two machines for servers, and also judges the drain's last message.
Without the removal it showed its bug in 8 runs of 8, and with it held in 40 of 40.
