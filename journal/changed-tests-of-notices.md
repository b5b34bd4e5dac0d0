# Tests that the work on notices changed

| Test | Before | Now | Why |
| --- | --- | --- | --- |
| `simulation_8030474_open` | Expected to fail. | It must pass, and so must seed 8702314, which failed in the same way. | [The bug is fixed](bugs/elastic-job-keeps-room-from-replica.md). |
| `simulate --damage tight-room` | Shards reported their few real kilobytes. | They report their planned size. | Otherwise the planner could squeeze them in anywhere, and the oracle would no longer test its search. |
| `draining-master-leaves-at-once` | The job had to advance once. | It must advance twice. | Stricter. A new master's status can jump without any new step. |
| `SchedulerTest.LoansComeToRestInAnyCluster` | 300 seeds on one host. | The same, and 300 more with hosts and domains. | Stricter. |

## The two deadlines

Both scripts missed their limits on overloaded cores. We looked for a stall in the system, and found that the limits measured the machine.

| Script | On overloaded cores |
| --- | --- |
| `drain-loses-cancelled-job` | In a run that we timed, the resumed master had all shards serving after 1.4 s, and the tasks running after 3.7 s. Of that, 2.2 s were a wait for the old workers' machines. Then 8,000 steps of 100 rows took 20.5 s, with a median of 8 ms for each sync. The job used 13.8 CPU-seconds, which is over 40 s on a third of a core. |
| `suspended-job-loses-machine-after-machine` | It failed at 59% of its rows, while it was training 20,000 rows a second. |

No change to recovery could win back more than those 3.7 s. We replaced the limits by a demand for more rows every 25 s, but the second reader found that weaker: a resumed job that crawled would pass. So both scripts have their old limits again, and the first reserves the cores that it was measured to use. They can still fail on a machine that is overloaded from outside.
