# A master that was held up again and again kept its seat

**Found by** a tester, which is a model.

**How it showed.** With its machine running for 0.1 s in every 1.6 s, the master took over a minute to notice a lost machine. With pauses of 0.6 s in every 2 s, it never mended a broken link.

**Cause.** The listening clock counts little of a pause, and a pause restarts the timing of every link. The master still beat often enough to stay elected.

**Fix.** The listening clock measures how long it has gone without 3 s of unbroken listening. After 12 s, and only if some task stands still, the master asks for [a second opinion](../second-opinions.md).

**Test.** `tests/bugs/ailing/throttled-master-overlooks-lost-machine.py` and `pausing-master-never-mends-link.py`, in which the tasks went on after 9 to 13 s. `self_check_test.cc` and `ailing_master_test.cc` add pauses of 0.4 s, which only slow the clock.

**Cost.** None while every task advances. If every delegate's machine is held up, the third master stays, and is as slow as before.
