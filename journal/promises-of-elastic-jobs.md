# What elastic jobs and shared clusters promise

A model that did not write the code made this list, from the documents at 5fde0656, before it tested anything.
The five promises hold for these jobs too. Paths are under `docs/` unless they say otherwise.

## A range of workers

| Id | Promise | Limits | Source |
| --- | --- | --- | --- |
| E1 | A job has as many tasks as its machines' cores hold, and a machine that joins or returns gets new ones. | Within the range and the limit on rows in flight. | reference/sizing.md, running-a-cluster.md |
| E2 | A task whose machine leaves finishes its split elsewhere and retires. Each row is still trained once. | After a sudden loss, even without free memory. | reference/sizing.md, known-issues.md |
| E3 | A task that joins starts beyond every update that an earlier pull needed. | | reference/promises.md |
| E4 | The number of servers never changes. A machine may start with three, and hands two to machines that come. | | reference/sizing.md |
| E5 | On a cluster, a job without `--workers` has a range from 1. `--workers N` is fixed. | Room to grow costs `deep` processor time. No other cost is named. | reference/sizing.md, CHANGELOG.md |
| E6 | A custom worker's job keeps its size unless it is given a range. | A range needs `--data`. | reference/client.md |
| E7 | Task ids are never reused, `pace.workers` is the present number, and a new task starts at step 0 with the others' clocks. | A slow start after `join` holds the others. A task that leaves is stopped inside `finish`. | reference/client.md, `client.h` |
| E8 | Status lists the tasks that left, and marks those that are `joining` or `leaving`. Its clocks and attempts never fall. | | reference/watching.md, CHANGELOG.md |

## Several jobs

| Id | Promise | Limits | Source |
| --- | --- | --- | --- |
| S1 | Jobs with different `--out` run side by side, each on whole agents and with at least its *least*. | No isolation. One that reads another's model by `--init` must start after that has ended. | reference/jobs.md, CHANGELOG.md |
| S2 | The other agents go by `--priority`, evenly among equals, and within `--max-cores`. | To jobs that can use them. | reference/jobs.md |
| S3 | A job loses an agent by a drain, which takes as long as copying its replicas, and loses no saved work. | | reference/jobs.md |
| S4 | A job waits, by priority and then by arrival, only until there is room for its least. `jobs` and `status` say why. | Its command must keep running. | reference/jobs.md |
| S5 | A job waits for any job with the same `--out`, lets others pass meanwhile, and starts from the model of the one before. | | reference/jobs.md |
| S6 | A job without room suspends those of a lower priority. The lowest and youngest is also suspended if losses leave a job unable to advance. | | reference/jobs.md |
| S7 | No new job of a lower priority passes a suspended one. That keeps its disk space, makes up for lost machines, and resumes with or without its command. | Twins need a machine with room. | reference/jobs.md, reference/recovery.md |
| S8 | `cancel` without an id means the owner's one running job, or else their one suspended job. Once it has succeeded, the job publishes nothing. | It may fail while a job starts or publishes. | reference/jobs.md |
| S9 | Repeating a command follows or resumes its job, whatever else runs. `--fresh` replaces only a job of the same owner and `--out`. | It can change only the deadline of a running job. | reference/jobs.md |
| S10 | Success deletes a job's replicas. An unfinished job keeps them. | Until another starts for its `--out`, it is discarded, or eight later ones are unfinished. | reference/jobs.md |
| S11 | On SIGTERM an agent hands over its replicas, also those of jobs that can be resumed, and exits. | What has nowhere to go stays for `--drain-seconds`. | reference/liveness.md |
| S12 | A deadline counts waiting and suspension, and leaves the job resumable. | | reference/jobs.md |
| S13 | `status` and `logs` answer for the job that is named. Each job has its own page and token, and a worker's key opens only its job's servers. | The page lists the other jobs. | reference/watching.md, reference/security.md |
| S14 | Three agents of each job use the store, and one that stops answering is replaced within seconds. | | reference/network-and-store.md |

## Upgrades

| Id | Promise | Limits | Source |
| --- | --- | --- | --- |
| U1 | Models and interrupted jobs of 3b752781 open whole, and repeating a command resumes its job. | All agents are stopped and upgraded first. | CHANGELOG.md |
| U2 | Commands and custom workers that follow the documents of 3b752781 keep working. | C++ workers are rebuilt. The changelog's steps under "Clusters" apply. | CHANGELOG.md |
