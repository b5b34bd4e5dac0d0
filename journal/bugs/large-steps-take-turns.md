# Large steps took turns, though each had a link of its own

**Found by** a model acting as an independent tester. Of twelve workers with links of 6 MB/s and steps of 70 MB, five still waited after 40 s.

**Cause.** The [bound on a primary's memory](large-steps-exhaust-server.md) reserved a request's whole size for as long as any of it kept arriving, and a held request had no longest wait.

**Fix.** A request takes up room for 2 s at most. A held one is let in once arriving requests alone have filled the room for 6 s of its wait. Waiting for commits does not count, so a slow disk keeps the bound.

**Cost.** Where links are the limit, a server's memory can again grow by a step for each worker, and a large request can wait 6 s.

**Tests.** `tests/bugs/replicas/large-steps-take-turns.py` and `OverloadTest.ALargeRequestDoesNotWaitForEachOfManySlowSendersInTurn`.
