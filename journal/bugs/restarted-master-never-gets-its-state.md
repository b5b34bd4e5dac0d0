# A master that could not load kept its seat

**Found by** a tester, which is a model.

**How it showed.** A new master whose machine lost large packets from etcd never read its state. A continuation's master whose machine could not reach `--out` never read its save point's manifest. Both waited for ever, beside sound delegates.

**Cause.** A master beats while it loads, and repeated a failed read without a limit.

**Fix.** A master whose read has failed, or whose `--out` is silent, says after three beats that it is in doubt, and gets [a second opinion](../second-opinions.md).

**Test.** `tests/bugs/ailing/restarted-master-never-gets-its-state.py` and `continuation-hangs-on-cut-master.py`, and `heartbeat_test.cc`.

**Cost.** While `--out` is down for every machine, a continuation's master changes about three times in 20 s.
