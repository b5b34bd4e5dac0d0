# An audit of elastic jobs and of sharing

The promises were listed from the manual, and checked by an author of neither feature. `tests/audit/sharing.py` runs up to three elastic jobs on agents with etcd. Each round adds, drains or loses a machine, or submits, cancels or resumes a job.
As soon as a log shows a join, a retirement or a recall, it kills every master, or kills or pauses the scheduler, and adds one of the older faults.

| Promise | How it is judged |
| --- | --- |
| Each row lands once | Exactly, for `count`, the recording custom worker, and both lanes of `deep`, with and without standing turns. |
| The bound holds for and against a task that joins | Each read records what it saw of every task number, also of those not yet given. It must hold every old enough update that the final model has. |
| No number is reused, and status never goes back | All attempts of a task count from one clock, and a finished task stays so. |
| Replicas agree to the bit | `deep.py replicas --elastic`, and `deltas`. Tasks join there, but none leaves. |
| Shares by priority, evenly, within `--max-cores`; no job waits while there is room | After each round the cluster must come to such a state, as `jobs`, `agents` and `status` show it. |

Forged records fail each check. So did a build whose new tasks start at clock 0: 101 reads broke the bound, while its counts stayed exact.

No run lost or doubled a row, or broke the bound. Stores of b86985e with an interrupted, a cancelled, a queued and two suspended jobs all finished exactly. With the scheduler paused, another job replaced a lost server in 0.8 s.

## What was wrong

| Bug | Cause | Fix |
| --- | --- | --- |
| A suspended job stayed out beside any number of new machines, and held up the queue | A master's agent was never lent on, and the other job's master had settled where the replicas lie | That master is released, and its agent does not claim again. Resuming without that disk would have needed no election, but spends the shard's one spare. |
| Two jobs waited for each other for ever, if agents with replicas of both restarted while one resumed. Seed 7400225 of `--elastic --two-jobs` found it, after the first fix had made that state common | Those agents joined the resuming job, which had no master to let them go. The other needed their disks before it could release the rest | Such agents all choose the same job, and one with a master first. |
| `cancel` took 10 s for all but the latest job, and then went around its master | It asked the latest job's master | It asks the job's own. |
| A command that waited for its `--out` through a link held up all later ones | They compared its spelling | They compare folders. |
| A large drain could put 40 workers where 18 fit | One free place let every worker be moved, and a leaving task is placed without memory | Only as many move as fit. The rest go on where they are, so the drain takes longer. |
| An impossible `--max-cores` queued beside a running job, and held up later jobs | The limit was checked once there was room, and it left none | It is also checked before a command first waits. Not at each look, since machines that restart must not cost a job its place. |
| A command that followed a job ignored a new `--max-cores` or `--priority` in silence | Only the timeouts were compared | It says that the job keeps them, as it does of those. |

Two checks had become weaker. The trial of stalled backups could count a whole stall as idle time, if an entry was already waiting at the fault. And the simulator's allowance for moves on two cores also reached an older test of slow machines. Both are strict again.
The one failure in 1,500 seeds of `--elastic --two-jobs` (7100858) was the simulator's: a task that had left was started again to score.

A wrong guess: the audit first demanded that five machines run only one job. But a job that has lost one of three machines goes on with two replicas, as the manual says.

## Left

- **A sudden loss of most machines still overfills the rest.** With seven of eight lost, 16 workers ran for about 3 s on a machine that offered memory for 8, and the counts were exact. The same holds for a job that resumes on far fewer machines. No real limit was enforced, so what the kernel then kills was not seen. The cure is a task that can give up its clock and join again, so that leavers take turns. Merely waiting for memory would stop the job, as the others wait for a leaver at the bound. `leaving-tasks-overfill-memory` shows it.
- A custom worker that hangs after `join` stops the job until its timeout. The master later moved sound workers onto that machine, which cost a second timeout. One that hangs before `join` costs nothing.
- A job is planned only when its turn comes. So a `--max-cores` that suffices for the smallest job, but not for this one, is refused only then.
- The trial of stalled backups still starts its clock late if one entry waits at the fault and another follows it.
