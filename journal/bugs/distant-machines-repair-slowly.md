# A repair takes over 30 s where every packet takes 100 ms

**Still open.** A model acting as a tester [saw pauses of up to 49 s](../audit-with-one-loss.md). The script loses the master's machine, and the tasks went on after 42 and 45 s.

**Cause.** A call to a three-member etcd then takes 0.6 s, and a repair makes about 60 in a row. In one run the election took 8 s, the new master's start 8, its verdict 12, the shards' release 5, and the worker's replacement and fence 7.
A save takes two calls, or four while its slot's key is new: create it, read it, sign it, and check the slot before.

**Tried.** No fix. Dropping the read would save about 5 s. One call for each save would need the slots made in advance and the check inside the transaction, and would by this count only just reach 30 s.

**Tests.** `tests/bugs/waits/distant-machines-repair-slowly.py`, and `SlowRepair` in `tests/sim/cluster/slow_store_test.cc`, where only the store is slow. Both are expected to fail.
