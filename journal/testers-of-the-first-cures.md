# What testers found around the first cures

Each tester was a model that had written none of the code. A find is a script that shows its bug on unchanged programs, and holds without its trigger.

| Part | Commit | Bugs | Of those, brought by unreleased changes | Still open |
| --- | --- | --: | --: | --: |
| The core | 87e81c0e | 11 | At least 2 | 0 |
| Clients and connectors | 87e81c0e | 5 | 4 | 0, but two are now refusals |
| The operator's tools | 87e81c0e | 7 | 2 | 1 |
| The cures for names, callers, ledgers and versions | Between 84d91bf0 and 4c9efec7 | 5 | 3 | 1 |
| The cures for notices, resizes, witnesses and slow backups | 2a739245 | 6 | 3 | 3 |
| The cures for levels | 473a6cfc | 7 | 7 | 3 |

So the rate of finds has not fallen. The history checker saw no broken promise in 42 jobs with 509 faults at 87e81c0e, or in 6 jobs with 91 faults at 2a739245.

No new tester has yet tried the cures for these testers' own finds on modules and levels, the later cures in the cluster (from b6bf65b3), or clones, other secrets and restored stores.

## Leads without a script

Most of these were later shown and fixed, each with a file in `bugs/`. [The newer list](testers-of-the-second-cures.md#leads-without-a-script) has today's leads.

| Area | Lead |
| --- | --- |
| Placement | By `CountSeats`, a job with a range of workers gives no new task to a machine after a failed launch there, until its agent restarts. Only crowding elsewhere brings it another try. We tried one trial task after its time of trouble, and kept that out: our test had crowded machines, and so did not isolate the bug. |
| Probation | It once hit a joiner in the middle of its copy, in `test_overload[slow-joiner-count]` under heavy load. Three rules were narrowed, but the logs did not say which had fired, and nobody reproduced it. |
| Versions | A job's parent was once pruned during planning. `replay` after a rollback may train a night that was rolled back earlier. |
| Levels | `deep` never regains its weight unit after a night of weight 1. `FollowValues` may carry a campaign's weekend into Monday. `LiftOfPartitions` may go stale. The gate misses a model whose range of amounts is too narrow. |
| Python | An id of a class `(int, Enum)` scores by its name. A tensor that needs gradients raises PyTorch's error, and not `nightjar.Error`. |
| Modules | One with `--cross` could not take up `--event-time`. |
