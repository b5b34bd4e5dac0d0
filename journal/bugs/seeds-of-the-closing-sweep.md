# Seeds of the closing sweep (open)

**Found by** `build/simulate --weather lasting`, in [the closing check](../closing-check.md). Each fails alike at ccdc6057. None loses or repeats an update, or stalls a task.

| Seed | How it shows | Cause, from its log |
| --- | --- | --- |
| 3011601, 3013250, 3089865 | A worker that no fault has touched is replaced. | The other tasks waited for it most of the time, so it was moved as slow. Why they waited was not established. |
| 3034105 | The job fails, although its tasks had trained on one machine. | They were moved to idle machines, of which five lack the input. One task crashed on four of those in a row. |

**The last is fixed:** while an untried machine is left, a task fails the job only if two of its crashes were on machines where a worker has trained. `Placement.CrashesOnMachinesWithoutTheInputDoNotFailAJobThatHasTrainedElsewhere` shows that. No fix was tried for the others.

**Tests.** `simulation_SEED_open`, in `tests/sim/cluster/CMakeLists.txt`. A change to the master can shift a seed, so that it passes without a fix.
