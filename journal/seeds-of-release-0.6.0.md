# Simulator seeds of release 0.6.0

No large sweep had run since the new planner, continuations and `resize`. A model ran these by script. **No seed broke one of the first four promises. But 3 of the final 100,000 fail:** two stall for over 30 s, and one shows a fault of the simulator's own check.

## The two sweeps

Each row ran as `build/simulate OPTIONS --seed FIRST --seeds N`, in 100 parts. `FIRST` is the sweep's base plus the row's offset.

| Options | Offset | N | Failed in the first sweep | Failed in the final sweep | Slowest recovery in the final sweep, s |
| --- | --: | --: | --: | --: | --: |
| `--weather lost-rings` | 0 | 20,000 | 0 | 0 | |
| None | 100,000 | 30,000 | 0 | 1 | Over 30 |
| `--weather lasting` | 200,000 | 15,000 | 0 | 0 | 24.7 |
| `--weather resizes` | 300,000 | 10,000 | 1 | 0 | |
| `--weather patience` | 400,000 | 10,000 | 0 | 0 | 4.9 |
| `--elastic` | 500,000 | 10,000 | 0 | 1 | Over 30 |
| `--two-jobs` | 600,000 | 5,000 | 0 | 1 | |
| **All** | | **100,000** | **1** | **3** | |

- **The first sweep** has the base 7,000,000. The first 65% of each row ran at 2f8793e8. The rest ran with the first two fixes below, and an early form of the fix for partitions.
- **The final sweep** has the base 10,000,000, and judges 1517bfd9, the release's last change to the product. Its simulator was built at 32e46889, and a build of 1517bfd9 has the same SHA-256. It simulated 101 days. In 19,109 of the 20,000 seeds with lost rings a continuation took over, and in 10,191 one started from a save point.

Three smaller sweeps tried other mixes:

| Commit | Seeds | Options | Failed |
| --- | --- | --- | --- |
| f0473737 | 7,000, between 8,000,000 and 8,130,000 | 13 mixes, such as each long weather with `--elastic`, and `--spread`, `--final-check` and `--weather rollback` | 8030086 and 8030474 |
| 3942b559 | 3,000, from 8,700,000 | `--weather lasting --elastic` | 8702314 |
| 3942b559 | 22,750, from the base 9,000,000 | The mix above. We stopped it when the master changed. | None |

## What was fixed

| Seed and options | How it shows | Cause and fix |
| --- | --- | --- |
| 3011601 and 3089865, `--weather lasting`, from [the last release](bugs/seeds-of-the-closing-sweep.md) | A healthy worker is moved as slow. | The pace survey went on counting the last reports of lost servers. It now ignores a silent primary. |
| 7304100, `--weather resizes` | Training stays paused for over 30 s. | Tries to resize had failed at once on absent storage, and each had doubled the limit of the next pause. Then the write of a manifest hung. After seven such tries, the pause would have lasted 21 minutes. Now only a try that outlasts its limit doubles it, which `Resizer.TriesThatFailSoonGiveTheNextNoMoreTime` shows. |
| 8030086, `--weather lasting --elastic` | The job stands still, and a server is replaced again and again. | [Workers behind a partition outvoted healthy servers.](bugs/partition-outvotes-servers.md) |

The partition was the worst of these, and the standard mix never showed it, since its workers are never on both sides of a lasting cut. Two of the four new bugs came from the 550 seeds of `--weather lasting --elastic`, a mix that CI did not run. So a new mix was worth more than further seeds of an old one.

## What stays open

### No room for a second replica

In seeds 8030474 and 8702314, a job with a range of workers loses machines, and some shards are left with one replica. The only machine that could take a server runs tasks for which no other machine has memory. The search for room never takes memory from a task, so it finds nothing, although the job could run with fewer workers. In the first seed those tasks are already leaving, but they cannot finish their splits while the shards are down. The job waits, and its status asks for a machine. It has [since been fixed](bugs/elastic-job-keeps-room-from-replica.md).

The search could leave such tasks out of its count, but they would then overfill another machine. The right cure is the one that [the planner's entry](one-planner.md#what-remains) names for leaving tasks: the rest of a begun split goes to another task.

### A custom worker that hangs in its first step, after two hung servers

Both seeds break the fifth promise. Two servers' disks hang, and a custom worker's hang shows only once it can begin its first step. The check ends a seed at 30 s, so we did not see how much longer the stalls last. No fix was tried.

| Seed | Until the servers are replaced | Then |
| --- | --- | --- |
| 10505778, `--elastic` | 9 s, both together | The task joins. Verdicts in series share one deadline, but a task's deadline counts from its joining, so it gets the whole 20 s of a start. |
| 10126347 | 15 s, one after the other | The task is past its deadline, but a custom worker still gets 15 s. |

### A check that misses a brief suspension

Seed 10600313 of `--two-jobs` fails with "healthy replaced". A job of higher priority suspends the first job, whose processes rightly end, and the first job resumes at once. The simulator excuses a suspended job's replacements, but at 1517bfd9 it looks for suspensions only every 50 ms, and misses this one. The seed passes once the check also looks as the second job is submitted.
