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
