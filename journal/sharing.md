# Several jobs at once

Up to b86985e a cluster ran one job. An hourly update either waited behind the night, or suspended all of it for a job that needed three machines.

## What is lent

An agent works for one job at a time, so masters, servers and workers know nothing of sharing. To take an agent back, the scheduler changes its loan. The agent then reports to its master that it is draining, and leaves once it runs no process and the master has discarded its replicas.
So no loan can lose saved work, however wrong or late it is. A [suspension](bugs/suspension-ends-last-replica.md) and a [resumption](bugs/resuming-job-loses-draining-disks.md) each could. An agent that starts with a running job's replicas joins that job first, whatever its loan says.

Only the chosen options were built. The others were set aside on paper.

| Question | Option | Verdict |
| --- | --- | --- |
| Where is a job's claim? | A record for each job | Beats never collide. But starting a job, suspending another and moving loans would be several swaps, and old stores would need a migration. |
| | **All in the current record** | One swap does it all, and an old record reads as it is, with its earlier jobs suspended. Each master swaps it once a second, so it suits a handful of jobs. The election now watches its own job's beats, and not the record's version. |
| Where do masters run? | All on three delegates | Three machines would carry every job's reports, and an agent has ports for one master. |
| | **Three seats for each job** | A job elects its next master among its own agents. Every agent links to every seat, so links grow with the jobs. |
| Who schedules? | The first seat that answers | Two delegates that miss only each other would undo each other's loans. It remains for when no master beats. |
| | **The agent of the first master by rank that beats** | The election has already made that one unique, and the scheduler needs no state of its own. |
| What shapes a job? | Its share when it starts | It would stay small once the cluster emptied. |
| | **The whole cluster, within `--max-cores`** | Its servers are packed while it shares. |

A job that runs alone without `--max-cores` has every agent, and the record lists no loans. So the night on a thousand machines needs no scheduler. In a shared cluster a loan takes 8 bytes, and agents answer each piece of news, so that a paused one is missed within seconds.

## Shares

A job's least lets it lose a server's or a worker's machine and go on, without the scheduler. It also has one more machine than a server has peers, or a drained server could have nowhere to go. A second agent for its master is given if the cluster has one to spare, but not demanded: three machines for masters would then allow only one job. A job without one needs the scheduler when its master's machine is lost.

A new job gets no master until its least has arrived. The master would otherwise put everything on the first machine that came.

Suspension stays, since a cluster of three machines still has no room for two jobs. It is also the way out when losses leave a job unable to commit: the other job cannot be drained below its least, as its servers would have nowhere to go. After 10 s of that, the last job by rank is suspended.

A command that waits for room keeps later ones waiting, so that small jobs cannot starve a large one. One that waits for its `--out` lets them pass, or tomorrow's night would hold up every hourly job.

## The start

`bench/sharing.py` on 4 million rows of `generate ads`, at e7ba75f2. An elastic `deep` night fills nine one-core agents, and a small `count` job is started beside it three times. The nine were pinned to three cores, on a machine at a load of 60 to 100. The target was 15 s.

| The night's servers | From the command to the first saved step | The night's longest stall |
| --- | --- | --- |
| 3, so that only workers move | 2.0, 2.7, 1.8 s | 1.6 s |
| 9, so that three servers move too | 9.5, 8.3, 8.5 s | 1.0 s |

These shards are small. Where every machine holds gigabytes of replicas, the start takes as long as copying them, and a higher priority waits for that too. That was not measured. A drain that the master cannot finish, as for lack of memory elsewhere, has no time limit.

## Checks

`simulate --two-jobs` submits a second job in mid-run, with and without `--elastic`, and kills or pauses the scheduler among its faults. It damages no disks, since the guard on those faults knows only one job. Its only failures, 5 in the first 1,000 seeds, were the audit's: a finished task that leaves a drained machine has no record of a move.
A unit test demands that loans come to rest in random clusters of mixed roles and sizes.

Builds of the three releases each left an etcd with an interrupted job, and with a queued and a suspended one as far as they had those. All finished with exact counts, on three agents and on seven. Such a job runs alone until its master has said what it needs.

## The finer rules

A job starts once it can have its minimum:

- One agent that may run the master.
- Three to five agents that run servers, which is as many as the job's largest [ring](../docs/reference/liveness.md#placement) has servers.
- Two agents that run workers.
- Room on those for all its servers, and for the fewest workers that `--workers` allows.

Each job gets agents for servers on two hosts and in two domains, if the cluster has enough. An agent counts once for each of its roles, so three agents with all roles can be enough. `train` chooses its default numbers of workers and servers for the whole cluster, and not for the job's share.
