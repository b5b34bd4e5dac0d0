# Ctrl-C did not end train while its store was stopped

**Found by** a model acting as an independent tester, at 71d9c1c. The command ran on after three signals.

**Cause.** Signals were read only between calls to the store.

**Fix.** See [deadline-ignored-without-etcd](deadline-ignored-without-etcd.md).

**Cost.** None.

**Test.** `tests/bugs/store/stopped-store-ignores-ctrl-c.py`, which fails without the fix.
