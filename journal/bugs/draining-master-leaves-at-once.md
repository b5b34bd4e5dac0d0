# A draining master left at once

**Found by** a tester, which is a model.

**How it showed.** The only machine for a master got notice together with a ring. Its agent exited after 0.1 s, so no server moved, and the ring was lost.

**Cause.** A draining agent stayed for its servers, workers and files, but not for its master.

**Fix.** It stays while no other agent could take the master over. See [the design](../notices.md).

**Test.** `tests/bugs/notices/draining-master-leaves-at-once.py`, and the simulator's oracle for notices.

**Cost.** Such an agent stays for all of `--drain-seconds`.
