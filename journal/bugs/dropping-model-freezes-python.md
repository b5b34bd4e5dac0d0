# Dropping a polling model froze Python

**Found by** a model acting as an independent tester, at 71d9c1c. During an outage of storage, every other thread stood still for the 40 s watched.

**Cause.** The model's destructor joined its poller, which was retrying a read, with the GIL held.

**Fix.** The destructor releases the GIL. The thread that drops the model still waits for that read to end.

**Cost.** None.

**Test.** `tests/bugs/threads-and-forks/dropping-model-freezes-python.py`, which fails without the fix.
