# Seeds of the closing sweep (open)

**Found by** `build/simulate --weather lasting`, in [the closing check](../closing-check.md). Each fails alike at ccdc6057. None loses or repeats an update, or stalls a task.

| Seed | How it shows | Cause, from its log |
| --- | --- | --- |
| 3011601, 3089865 | A worker that no fault has touched is moved as slow. | All servers had lost power. Their last reports named the task as the one that reads waited for, and the pace survey counted those reports again every second. The task itself did not seem to wait, and the others did. |
| 3013250 | The same. | Steps take from 0 to 1.2 s at random. The task drew slow ones as the job began, and its only peer waited 65% of the time for 9 s. |
| 3034105 | The job fails, although its tasks had trained on one machine. | They were moved to idle machines, of which five lack the input. One task crashed on four of those in a row. |

**The last is fixed:** while an untried machine is left, a task fails the job only if two of its crashes were on machines where a worker has trained. `Placement.CrashesOnMachinesWithoutTheInputDoNotFailAJobThatHasTrainedElsewhere` shows that.

**The first two are fixed:** the survey ignores a primary that is silent. `SlowWorker.OneThatOnlyLostServersHaveNamedStays` shows that.

**3013250 stays open.** It is a case of the known issue about a long run of slow steps, which the master cannot tell from a slow machine without moving the task.

**Tests.** `simulation_3013250_open`, in `tests/sim/cluster/CMakeLists.txt`. A change to the master can shift a seed, so that it passes without a fix.
