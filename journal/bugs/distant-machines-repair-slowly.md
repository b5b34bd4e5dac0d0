# A repair takes over 30 s where every packet takes 100 ms

**Still open in some runs.** A model acting as a tester [saw pauses of up to 49 s](../audit-with-one-loss.md). The script loses the master's machine, and the tasks went on after 42 and 45 s.

**Cause.** A call to a three-member etcd then takes 0.6 s, and a repair makes about 60 in a row. In one run the election took 8 s, the new master's start 8, its verdict 12, the shards' release 5, and the worker's replacement and fence 7.
A save took two calls, or four while its slot's key is new: create it, read it, sign it, and check the slot before.

**Fix.** A save now takes one call, or two while its key is new. The reply that creates a key already tells its history, and the swap's own transaction reads the slot before. The script's tasks went on after 27, 29 and 31 s, against 37, 49 and 54 s before, on a busy machine. The two savings were not measured apart. In the simulator, with 1 s for each answer, the repair still takes 46 s.

**Not built.** Creating the next slot's key in the same transaction would save one more call in each of a job's first 256 saves, but leaves an empty key that no listing shows. Asking etcd's leader, and not any member, would save a third of each call.

**Tests.** `tests/bugs/waits/distant-machines-repair-slowly.py`, and `SlowRepair` in `tests/sim/cluster/slow_store_test.cc`, where only the store is slow. The second is expected to fail, and the first may.
