# A second audit of elastic jobs and of sharing

A model that did not write the code tested [these promises](promises-of-elastic-jobs.md) at 5fde0656, on real processes. It then fixed what it had found, so the fixes still need another tester.

| Find | Kind |
| --- | --- |
| [resuming-job-loses-draining-disks](bugs/resuming-job-loses-draining-disks.md) | Loss |
| [suspension-ends-last-replica](bugs/suspension-ends-last-replica.md) | Loss |
| [bare-discard-takes-another-job](bugs/bare-discard-takes-another-job.md) | Loss |
| [grown-job-leaves-servers-no-room](bugs/grown-job-leaves-servers-no-room.md) | Lost copies, stall |
| [least-has-no-room-for-a-worker](bugs/least-has-no-room-for-a-worker.md) | Stall |
| [loss-in-a-drain-holds-urgent-job](bugs/loss-in-a-drain-holds-urgent-job.md) | Stall |
| [resumed-job-and-drain-wait-for-each-other](bugs/resumed-job-and-drain-wait-for-each-other.md) | Stall |

All are fixed. `leaving-tasks-overfill-memory` is open, and the cures for lack of room overfill in more cases. So a job is elastic only on request.

## What held

- **Random faults,** on several jobs of a recording worker: drains, kills, reboots of all machines, pauses, cut links, etcd outages, cancelling and resuming. A checker demanded each row once, the bound for every read, status that never falls, progress, and no replica left over.
  Of 19 runs, 14 passed, with 87 jobs and 105,272 reads. Two showed finds above. Three demanded what is not promised, such as a drain with nowhere to go. After the fixes 7 of 7 passed, with 41 jobs and 60,515 reads, as did 2,000 simulated seeds.
- **Learning.** Six jobs of `lr`, `mf` and `deep`, with 14 to 235 replacements each, trained and scored exactly their rows. Their loss was within 0.1% of a fixed job's.
- **Upgrades from 3b752781.** Seven interrupted local jobs of `lr`, `fm` and `count` resumed. In two clusters, ten running, suspended, cancelled and queued jobs of a Python worker finished exactly. Embedding tables, whose format had changed, were left to another tester.
- A job kept its parent while three others published into its `--init`.

## Leads

- An agent reports twins and files that it was handed only once some job starts. A job may then resume without a disk that is on another's master machine.
- Two jobs on five machines leave one with two copies for as long as both run.
- With no job running, `status` shows the one that started last, even if another failed later.
- Not tried: PyTorch with a range, C++ workers across the upgrade, a restored store under two running jobs, drains of large shards, and 15,000 tasks.
