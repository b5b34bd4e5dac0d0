# Replicas stayed on one host

**Found by** a tester, which is a model.

**How it showed.** After maintenance, all replicas were on three agents of one machine. None returned to the others, and that machine's crash took everything.

**Cause.** Servers moved apart only by `--domain`.

**Fix.** They also move apart by host. A shard on one host gets another even if it has two replicas, or if workers must move. See [the design](../notices.md).

**Test.** `tests/bugs/notices/replicas-stay-on-one-host.py`, and the `Hosts` cases in `notices_test.cc`.

**Cost.** With two replicas, the shard stops for that copy.
