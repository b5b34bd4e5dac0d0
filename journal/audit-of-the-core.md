# An audit of the core

An independent tester, a model, ran the unchanged programs of 5fde0656. It found no lost update or wrong answer, and fixed nothing.

## Finds

Each showed at least three times, and its control held. The scripts are in `tests/bugs`.

| Script | What happens |
| --- | --- |
| `task-that-may-not-leave-gets-no-room` | A memory-bound elastic job stalls for good if it loses task 0 before its first step, or a task after one crash. |
| `finished-tasks-keep-needed-room` | Finished workers keep the memory that the last task needs. |
| `growing-onto-unmounted-machine-fails-job` | One new machine without the input fails a memory-bound elastic job. |
| `empty-steps-meet-half-saved-step` | A worker that follows client.md fails its job, and the resumption. |
| `slow-readers-block-replies` | Two slow readers stop a quick one. |
| `legal-step-outgrows-frame` | A legal step makes a 259 MiB log entry, and its shard commits no more. |

Two known issues got scripts: `one-trickling-connection` and `large-span-crashes-worker`. The second can fail the job. A job that survived two such crashes counted all 300,000 rows and admitted the right ids; its weights were not compared.

## Promises

Eleven recorded jobs met 347 faults, including packet loss and resets. Four were elastic, and three had steps of 34 to 79 MB.

| Promise | Result |
| --- | --- |
| Acknowledged updates survive | Kept: 105,375 steps, 387 attempts |
| Exactly once | Kept: 107 half-saved steps, 59 dismissed attempts, 49 million model rows |
| Bounded reads | Kept: 108,235 pulls, with 5.4 million embedding and 2.4 million Adam or Shampoo rows |
| Status never falls | Kept: 4,089 answers |
| Progress in 30 s | At most 8.9 s in these jobs, but **broken** by the finds |

The checker caught all ten forgeries, in each of two records. Dense rows show only that an update arrived. One earlier job's alarm was the documented dropping under `min-count`, and the recorder was corrected.
Five of `scenarios.py`, `deep.py lanes`, and seven jobs of random calls or extreme values also passed.

## Leads

- A leaving task may keep returning to a cut-off machine, if only that has room.
- Pushing 11 million new rows silenced a server for 7 s.
- Not tried: shards over 1 GB, etcd's quota, 800 workers, and packet delay, since the kernel lacks netem.

## A second audit

Another independent tester, also a model, ran the unchanged programs of ca09daa0 on four cores, and fixed nothing.

| Script | Showed | Control held | What happens |
| --- | --- | --- | --- |
| `draining-disk-never-read-beside-loss` | 4 of 4 | 2 of 2 | A job with two replicas waits for a lost machine, while a draining one has a whole disk and its sync note. |
| `idle-successor-leaves-no-sync-note` | 6 of 6 | 3 of 3 | It also waits if the surviving server is killed before it has synced anything. |
| `rebooted-machines-without-mount-fail-job` | 3 of 3 | 1 of 1 | A machine stays proven through a reboot, so crashes there fail the job. |
| `task-moved-to-rebooted-machine-fails-job` | 3 of 3 | 1 of 1 | Where memory is short, one such machine does. |
| `new-master-forgets-where-tasks-trained` | 5 of 9 | 5 of 5 | A new master knows no proven machine, so idle ones without the input fail the job. |
| `new-master-never-returns-evicted-replica` | 3 of 3 | 1 of 1 | Nor does it give a third replica its room back. |

The waits were watched for 45 s. That they end in failure after five minutes comes from reading.

**Method.** A new worker recorded each send, acknowledgement and whole pull. Each step added to a cell of its own on every shard, with its attempt's number, so the model shows whose version of each step landed. Each agent had a network namespace.
In each round one machine crashed, froze or vanished, and stayed away until every task had advanced. If it had not just frozen, it returned with the same, an old or an empty disk.
One to four other faults came with it, a third of them timed by the master's next change to a shard: pauses, kills, reboots, drains, cuts, stalled or failed syncs, a paused etcd, and a cancel with a resumption.
The kernel lacks netem, so a proxy for frames added 0 to 600 ms and dropped 1 to 40%. This worker, driver and checker are not in the repository.

| Jobs | Kind | Faults | Longest stall after them |
| --: | --- | --: | --: |
| 13 | Rings of three to six servers | 646 | 11.2 s |
| 5 | Packet loss and delay | 147 | 12.0 s |
| 4 | All servers on one core, and 300,000 keys a step without pause | 83 | 14.8 s |
| 6 | Short of memory | 210 | 16.0 s |
| 2 | Spread | 94 | 2.8 s |
| 20 | Faults as the job starts and ends | 99 | Under 30 s |
| 4 | Two lost machines in each round | 211 | 10.9 s, and once 50 s |

The 50 s ended when the machines returned. A paused server had been replaced just after both its peers were lost, which is more than recovery promises.

All 54 jobs published an exact model. None of 143,770 acknowledged steps was lost or doubled, and no step landed that was sent after a later attempt had joined; 160 of 636 attempts were refused. None of 143,678 pulls was stale or showed what was later lost, and none of 15,477 status answers fell.
The checker caught twelve forgeries of twelve, each by the check meant for it, in each of four records.

**The last replica.** 84 random sequences took two of three servers' machines, and then killed, paused, cancelled or outranked what was left. By a slip, 48 had no time between their faults. 82 recovered, one led to `idle-successor-leaves-no-sync-note`, and in one an urgent job lost both its servers.
With five replicas, a new master replaced three servers that its predecessor had set aside.

**Leads.**

- A drain that copies a cancelled job's last disk seems to leave its proof behind. That stalled one run.
- A job stayed suspended behind that urgent job for 45 s. Whether it could have resumed was not examined.
- Not tried: floats and optimizers, elastic jobs, three members of etcd, power cuts, damaged files, large shards and many workers.
