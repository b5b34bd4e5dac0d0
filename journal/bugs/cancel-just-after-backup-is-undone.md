# A restored store undid a cancellation that followed its backup at once

**Found by** a model acting as an independent tester. etcd's snapshot was taken, and the job cancelled straight away. After a restore it ran on and published, in 4 of 4 runs. With 10 or 15 s between the two, it failed as promised.

**Cause.** Agents hear the count of saves twice a second, but did not hear of the last save, which holds the job's end.

**Fix.** The master tells its witnesses that count before it dismisses them.

**Test.** `tests/bugs/store/cancel-just-after-backup-is-undone.py`.
