# Finished tasks kept the room that the last one needed

**Found by** a model acting as an independent tester.

**How it showed.** Two of three tasks had finished when the third's machine was lost. Its successor was never placed.

**Cause.** A finished task's worker waits inside `finish`, and counts against its machine's memory.

**Fix.** When a worker has no room and some task is unfinished, the master stops a finished one, the highest first.

**Cost.** That worker's `finish` does not return, as after a drain.

**Test.** `tests/bugs/placement/finished-tasks-keep-needed-room.py`, which fails at 5fde0656.
