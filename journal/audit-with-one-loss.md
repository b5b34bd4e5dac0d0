# An audit with one lost machine beside every fault

A model acting as an independent tester ran this on real processes, at bb927ef7 and at the fixes that followed it that day.

## What ran

In each round, one kind of fault struck some machines, or all of a shard's. Meanwhile another machine was lost, and stayed away until every task had advanced. In over half of the rounds the master was killed or paused too, often just after it had logged a decision.

The faults were pauses, kills, reboots, drains, cancels, cuts in one or both directions, and disks that stalled, filled, failed or were rolled back. Links lost 5 to 80% of their packets, or all large ones, were reset, or were delayed by 20 to 900 ms with reordering.

| Workload | Jobs | Faults | Lost machines among them | Steps | Reads | Statuses |
| --- | --- | --- | --- | --- | --- | --- |
| Counts, and the author of each step | 97 | 2,316 | 661 | 126,691 | 126,887 | 8,598 |
| Every kind of table, with input, in fixed and elastic jobs | 4 | 137 | 52 | 34,680 | 35,631 | 1,613 |

Sixty of the first jobs were struck only as they started or ended. Four pushed 100,000 keys or more in each step, without a pause. All shared three cores, which were fully used.

The first workload had a new checker of the five promises, and the second an earlier tester's. They caught all of 9 and 10 forged records: lost, doubled and superseded updates, stale and invented reads, clocks and attempts that fell, and a stall.

## What it found

No record broke promises 1 to 4. Ten rounds stood still until their lost machines came back:

| Rounds | Faults | Verdict |
| --- | --- | --- |
| 1 | Two replicas: one lost, and the other killed | [Fixed](bugs/crash-beside-one-loss-ignores-sync-note.md) |
| 3 | Two replicas: one lost, and the other stopped and never continued | The stopped server [stays](../docs/reference/recovery.md#ending-a-live-server), though its sync note could now prove its disk. |
| 2 | Two in sync: one lost, and the other rebooted | [A limit](lone-disk.md). In one, the master had just moved the healthy third replica to a roomier machine. |
| 4 | Two machines lost while the third replica was out | Beyond the promises |

With 100 ms of delay on every link throughout, two jobs had pauses of 35 to 49 s. One save to etcd then takes 1.3 s, and a recovery needs many in a row. The shared machine's disk seems to have stalled in one of them, so these were not judged.

Reading the code found what random faults had missed: [withdrawn servers that were never replaced](bugs/new-master-never-replaces-withdrawn-servers.md). The logs also showed [two false reasons](bugs/log-misnames-holds-and-withdrawals.md).
