# Damage that lasts

## The problem

Testers (models) found eight ways in which a job stands still or fails beside machines that would do. The simulator had found none: it healed every machine and link before it demanded progress, its machines had ample room, and a copy took no time.

## The check

`simulate --weather lasting` lets a job train with the default timeouts, strikes it, and heals nothing. An oracle tries every assignment of servers to the true machines, and counts the room for workers that is left. If one would work, every task must advance in each 30 s, and 30 s without a replacement must begin within 150 s. Then the world is healed, and the job must succeed as usual.

| `--damage` | What happens | Seeds that failed before the fixes |
| --- | --- | --: |
| `tight-room` | Machines of mixed roles just fit the job, and up to three are lost. | 7 of 100 |
| `shared-machines` | Several servers share each machine, and up to three are lost. | 0 of 100 |
| `cuts` | A server's machine loses one link, or those to all workers or servers. | 16 of 240 |
| `cut-rack` | Machines join that reach only the masters and each other. | 103 of 240 |
| `unmounted` | Machines join on which every worker crashes. | 108 of 240 |
| `staggered-returns` | The master and 45 machines are lost, and return one by one. | 5 of 60 |
| `slow-copies` | Servers' machines reboot, and a copy outlasts the promise. | 34 of 60 |

[Placement by need](placement-by-need.md) and the entries in [bugs](bugs) have the fixes. The check also caught a mistake in one of them: a doubt about a link kept a rebooted server from its own disk.

## What it does not cover

- Steps first took up to 3 s. A healthy job then needed up to 26 s for each task's first step, and in 1 seed of 300 chance made a healthy worker `slow`. They now take up to 1.2 s. That needless move is not mended.
- Once healed, a job ends in steps of up to 500 rows, unless its copies are slow. That cut a seed from 0.38 to 0.24 s of processor time, and changes nothing before the healing.
- Cuts spare the masters and the store. An arbitrary graph of cuts cannot be searched in 30 s by trials of 9 s.
- A seed has one kind of damage.

## A larger sweep

About 1 seed in 2,000 still failed, in four families: [room that takes several moves](bugs/no-single-clearance-makes-room.md), [the wrong end of a cut](bugs/pair-keeps-its-cut-off-server.md), [late verdicts in a cut rack](bugs/cut-rack-keeps-new-workers-waiting.md), and [tries without a pause](bugs/unmounted-machines-are-tried-without-pause.md). Once, a finished task was moved for a spare replica, which no longer happens.
After their fixes, and with the single ring of 0.3.0 back in one job of seven, none of 30,000 new seeds failed (`--seed 270000`). The slowest recovery took 24.3 s.

## The sweep at ceeae44b

Of the 20,000 seeds from 1000000, seed 1016979 failed: a task stood still for 30 s. [Its workers had left a cut machine one by one](bugs/workers-behind-one-cut-leave-slowly.md). A seed takes about 0.24 CPU-seconds.
