# A repair takes over 30 s where every packet takes 100 ms

**Still open in some runs.** A model acting as a tester [saw pauses of up to 49 s](../audit-with-one-loss.md). The script loses the master's machine, and the tasks went on after 42 and 45 s.

**Cause.** A call to a three-member etcd then takes 0.6 s, and a repair makes about 60 in a row. In one run the election took 8 s, the new master's start 8, its verdict 12, the shards' release 5, and the worker's replacement and fence 7.
A save took two calls, or four while its slot's key is new: create it, read it, sign it, and check the slot before.

**Fix.** A save now takes one call, or two while its key is new. The reply that creates a key already tells its history, and the swap's own transaction reads the slot before. The script's tasks went on after 27, 29 and 31 s, against 37, 49 and 54 s before, on a busy machine. The two savings were not measured apart. In the simulator, with 1 s for each answer, the repair still takes 46 s.

**Not built.** Creating the next slot's key in the same transaction would save one more call in each of a job's first 256 saves, but leaves an empty key that no listing shows. Asking etcd's leader, and not any member, would save a third of each call.

**Tests.** `tests/bugs/waits/distant-machines-repair-slowly.py`, and `SlowRepair` in `tests/sim/cluster/slow_store_test.cc`, where only the store is slow. The second is expected to fail, and the first may.

## How far a budget of calls would go

A review proposed to cut a repair from 45 calls to 15. Before building that, we gave the simulator each saving for free, and ran `SlowRepair`: every answer takes 1 s, and the master's machine is lost with a worker's. One seed each.

| Change | Seconds until every task has saved eight steps |
| --- | --: |
| None | 45.6 |
| Idle saves 3 s apart, in place of 0.5 s | 45.6 |
| The verdicts' clock runs during saves of up to 5 s | 43.3 |
| A takeover in two calls, in place of seven | 43.4 |
| A save in one call, as if its key had been created ahead | 39.0 |
| The last two | 36.2 |
| All four | 35.9 |

So all of them together still miss 30 s, and none was built. Idle saves cost nothing here, against our guess; the simulator's queries for status may keep the master saving anyway. Of what is left, the election's ten reads are the largest part that we can name. They must outnumber the calls of a live master's save and beat, so they could shrink only after those have. Creating keys ahead gains most, and is the place to begin. It helps only in a job's first 256 saves, since later ones take one call already.
