# What testers found around the second cures

Each tester was a model that had written none of the code. A find is a script that shows its bug on unchanged programs, and holds without its trigger.

| Part | Commit | Bugs | Of those, brought by the fixes under test | Still open |
| --- | --- | --: | --: | --: |
| The core | 8b155522 | 6 | | 0 |
| Clients and connectors | 8b155522 | 12 | | 1 |
| The operator's tools | 8b155522 | 5, of which one is also the core's | | 0 |
| The cures for versions, scorers, notices and witnesses | e4746486 | 6 | 5 | 0 |
| The cures for `--only-new` and for input | 61ed5ec0 | 9 | 6 | 1 |
| The cures for `forget` and for tokens | aac659cd | 4 | 1 | 1, and three became refusals |

That is 41 bugs, as many as [around the first cures](testers-of-the-first-cures.md), so the rate has not fallen. The history checker saw no wrong model in 62 jobs with 795 faults at 8b155522. It flagged four of them: one false alarm, one stall of 33 s after a lost shard, [one endless stall](bugs/disk-on-machine-without-server-role.md), and the slow master below.

No new tester has tried the cures for levels, for learning (cecb5e08, cec43fe8 and f22bb581), for slow servers (78969181 and 89e07dd8), the cluster's cures from 882af7d2 on, or any cure for a find of the last three testers.

## Leads without a script

| Area | Lead |
| --- | --- |
| The master's seat | A master behind a link of 200 kbit/s kept its seat for 75 s. Training went on, but status sometimes got no answer. |
| Notices | One of 16 random runs trained 160 rows again while a shard had one replica. Those steps may never have been acknowledged. |
| Save points | A partial outage of over 20 s can still drop a resize's save point, even if it is the chain's only one. |
| Slow links | Beside a second slow server, a healthy worker was replaced as `unreachable` in 5 of 11 runs. |
| Images | A disk image that holds replicas gives one name to all its copies. |
| Reports | An undone resize reports every process as `machine_lost`. |
| Versions | After a rollback of several versions is undone, a bare `rollback` skips those in between. `--keep-ratings no` deletes nothing until a command sees the job end, or the next night begins. |
| `--only-new` | Without `--id`, a doubled hour and a half-repeated hour were published. If a whole day has lost a third of its clicks, the hours that pass alone are now published. The final code was not tried on Parquet, S3, web folders, or a series of 2f8793e8. |
| `forget` | One that is killed in its second pass makes jobs wait for twice its longest pass and 10 s. Under `--share`, forgetting `00007` leaves `7` in the other column. |
| Levels | Three epochs of `fm` on sampled rows gave 0.93, and an amount with vectors of 768 numbers gave 0.92. A vector's number that grows with the date went from 1.21 to 1.33 in one case with the new probe. |
| Row ids | Part of an old night with zoned ids is missed if it returns as Parquet. A counter such as `-0400` after a time is read as a zone. |
