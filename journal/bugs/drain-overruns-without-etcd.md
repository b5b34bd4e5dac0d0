# A drain overran while etcd hung

**Found by** a model acting as an independent tester, at 71d9c1c. `--drain-seconds 3` took 26 s.

**Cause.** The agent waited for its last calls to the store.

**Fix.** It ends its children first, and then gives those calls 2 s.

**Cost.** If etcd is slower, the other agents notice its absence by their timeouts.

**Test.** `tests/bugs/handover/drain-overruns-without-etcd.py`, which fails without the fix.
