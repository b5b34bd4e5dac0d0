# No room was made under notice

**Found by** a tester, which is a model.

**How it showed.** Each machine that stayed ran one worker, and so lacked room for a server. Nothing moved in 30 s of notice, and the ring was lost.

**Cause.** The search for room ran only for servers without a machine.

**Fix.** A draining server gets that search at once. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-gets-no-room-made.py`, and the simulator's oracle for notices.

**Cost.** Workers are restarted elsewhere. If they fit nowhere, a task waits so that a shard keeps one copy.
