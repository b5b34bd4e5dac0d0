# Continuations: a job that loses a shard starts over by itself

## The problem

Preemptible machines go in batches. A random fifth of 100 servers takes all three replicas of some shard [in 23% of draws](copysets.md#the-odds). Release 0.5.0 then waited 302 s and failed, and the same command only waited again. A person had to add `--fresh`. A power cut with two replicas in sync ended the same way if one machine stayed away, since [a lone disk proves nothing](lone-disk.md).
Two scripts showed it: `three-lost-machines-lose-shard.py` and `lone-disk-never-goes-on.py`.

[No protocol recovers those updates](losses-beyond-one-fault.md#a-fifth-of-the-machines) from the replicas. But they come from logs that can be read again.

## The options

| Option | What it costs | Verdict |
| --- | --- | --- |
| Acknowledge a step only once object storage has it | 4 to 8 GB/s and 1.9 TB a night (calculated). Training stops whenever storage does. | [Rejected](acknowledging-from-an-archive.md) |
| Restore the lost shard alone from a snapshot | Minutes of acknowledged updates vanish from one shard, with exit code 0. | Breaks promise 2 |
| Roll all shards back within the same job | Clocks and status go backward, and a read lacks what promise 3 guarantees. | Breaks promises 1, 3 and 4 |
| Let `train` resubmit with `--fresh` | Nothing happens if `train` has gone, and its machine is preemptible too. It would also plan again, from input that may have changed. | Rejected |
| **Fail openly, and let the master start a new job with the same plan** | The wait, and the training so far. | Built |

A new id is what keeps the promises honest: no job's clocks fall, and no job loses an acknowledged update and goes on.

## When to give up

Giving up discards acknowledged updates, so a single fault must never cause it. The [manual](../docs/reference/continuations.md#how-long-a-job-waits) has the rules. These are their reasons.

- **60 s** outlasts the pause of 40 s that a job must survive, with 20 s for machines to reconnect. It runs on the master's listening clock, which stands still while the master is paused or deaf.
- **The time counts from the last awaited machine's silence,** and not only from the shard's. So a continuation implies that each of those machines was silent for 60 s, however several pauses overlap.
- **Five minutes if half of the machines are silent.** That looks like a power cut, which the manual promises to survive. A machine counts as silent only if it has work, or was heard within 30 s before the loss. Otherwise the dead machines of a long job would outvote the living.
- **Five minutes if more than five minutes would be redone.** The wait is then cheaper than the mistake.
- **A full or unreadable disk is not lost.** One full disk holds every replica of a local cluster, so giving up there would be a single fault's doing. The shard counts as lost only if fewer than two of its disks are at hand and a machine is silent, or if all have been read.
- **Not without room.** The job would give up its chance that the machines return, and gain nothing. It waits without a limit, as it does for any other missing machine.
- **`--give-up-after` is at least 10 s.** A new master can need 6 s to hear a healthy machine, so with less the loss of a master alone could cause a continuation.

## The swap

The master saves its job as failed, with the continuation's record inside that state. Its last beat then ends the job and starts the continuation in **one** compare-and-swap of the cluster's record, under its claim. A master that finds that state after a takeover does the same, so nothing else has to be repaired.

The first design saved the new id with the decision, and copied the job's plan and code before the swap. Reading the code showed two faults in that:

- A submitter removes the records of unlisted jobs whose ids are below its own. One that started between the copy and the swap would have left the continuation without a plan. Each try now picks an id above the newest, and the swap checks that again.
- Plan and code can be many megabytes. The agents have been dismissed by then, so the master would soon count as isolated, and its successor would begin the same copy.

So nothing is copied. A continuation's record holds only its id and the chain's history, and points to the first job's. `RemoveForgottenJobs` keeps those while the chain's last job is listed.

`JobSpec.id` stays, because it names the job's files and version in `--out`. So do the holds on a parent, the initial values and the list of trained inputs. The run stays too, because a cancellation's note in `--out` bars runs by number.
The failed job's exported parts are left to the publication's cleaning. `DeadExports` would withdraw the run, and so bar the continuation.

## The checks

`spec/continuation.pml` has four masters that may pause anywhere, three jobs, and a user who ends and resumes. It holds in 21,271 states, and each of its five switches breaks it.
**I had expected the claim alone to keep a chain to one publication. It does not.** A master can pause inside its write, a second can fail the job, the user can resume it, and a third can give up. The first master's write then lands beside the continuation's. Only the shared `JobSpec.id` makes them one version (`VERSION_BY_OWN_ID`). Either model holds each row once.

The simulator runs each continuation with an audit of its own.

| Weather | What it demands |
| --- | --- |
| Every earlier one | About three seeds in four allow continuations. One may start only if the true machines show a destroyed disk that left a shard with fewer than two, or after a catastrophe. It must then publish an exact model. |
| `lost-rings` | A storm, in which all machines of a shard and a fifth of the rest are destroyed, up to four times, in the start, the training or the export. A third of the masters that give up are killed or paused before their swap. |
| `patience` | Three rounds of pauses of 40 s on up to all machines, together or staggered, or one machine away for six minutes. No continuation may start. |

The simulator found my mistakes. I first judged room by the shards' measured size, with a quarter to spare. In 9 of 300 seeds, a job then waited for ever for machines larger than those on which it had been running. Room is now judged as for a new job.

It also found an older stall, in seed 1370. A job lost its servers' machines twice before any shard could commit. The silent successors were in no in-sync set, so the master took their silence for its own deafness, and never replaced them. Such servers no longer count as a sign of that.

In seed 36 of `--elastic`, one shard was lost, and its silent servers kept a second shard from reading two good disks. The second shard's five minutes ended first, and failed the job with no continuation. Such a failure now waits for the lost shard's verdict.

Reading the rule again found another mistake, which no weather had reached. A job that has waited over five minutes for room failed at the first report of its own returning machines, before their servers could start. A disk whose machine has just come back now gets 8 s to be read, and the wait begins again while it is read. My first form of that rule waited for ever for a replica whose parent model was gone (seed 394 of `--costs`).

`tests/cluster/test_continuations.py` has the cases on real processes, with exact counts.

## What came next

A continuation from the beginning rescues a short night, and redoes all of a long one. [Save points](save-points.md) bound that.

## The finer rules

The manual states the rules that a user needs. These complete them.

The wait counts from when the shard's last machine fell silent, and begins again when one of its disks returns. A new master goes on with it. A short wait can end up to 30 s late, since the master first gets [second opinions](../docs/reference/recovery.md#a-lost-master) and reads any disk that is back.

Before a job gives up, storage gets up to 45 s to show the files of the newest save point. If storage stays silent, the job gives up all the same, and the continuation waits until it can read the save point's manifest.

In the report's `longest_stall_seconds`, the wait for a lost shard's machines and the continuation's loading count as one stall.
