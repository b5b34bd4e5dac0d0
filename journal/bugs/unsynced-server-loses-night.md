# A web server that does not sync loses a new night

**Found by** a model acting as an independent tester: see [the first fix](nginx-power-cut-loses-model.md) and [the second](storage-sh-unsynced-on-xfs.md), which on XFS and btrfs only warned.

**Cause.** nginx answers before its disk has a file, and HTTP has no request for a sync.

**Fix, for `deploy/storage.sh`.** Where the file system does not write synchronously, writes pass through a second nginx server. Its reply sends the first to `deploy/sync_writes.py`, which syncs the file and its folders. Only then does the client get its answer. The script warns only if that helper cannot start.

**Cost.** On such file systems it needs Python 3, and each upload crosses one more socket and waits for the disk.

**Test.** `tests/bugs/versions/storage-sh-unsynced-on-xfs.py` no longer accepts a warning, and cuts the power at once. Before the fix it lost the candidate on XFS.

**Other servers** still lost 1,000 of 2,000 confirmed rows. A client cannot make them sync:

| Idea | Why not |
| --- | --- |
| Read the files back | Done already. The server answers from its cache, so a server that has synced and one that has not give the same replies. |
| Wait before exit 0 | Linux starts to write a file out after about 35 s, but nothing bounds the end. It would delay every job and prove nothing. |
| Keep the replicas, and export again | The night's list of inputs and its report exist only in the folder, and there is no moment at which the replicas are known to be spare. They would also take the next night's room. |
| Keep a copy of the version where `train` runs | It needs a lasting disk as large as the model, which a CronJob lacks, and `rollback` or a scorer on another machine would not find it. |
| Have the next night notice | It does, if files are empty or cut. If the cut has undone the renames, the folder is exactly an earlier one, as after restoring a backup, which must be accepted. |

**Fix, for those.** That list overlooked a refusal. A server must now send `Nightjar-Syncs: yes`. It is asked before a job starts or resumes, for `report.json` and for each part, since parts may be redirected to other hosts. It is asked again before each swap of a report, which covers `rollback`, `promote` and a server that was replaced during the job. The question is a HEAD, so a refusal leaves nothing behind. `cancel` does not ask, as a job must always be stoppable. `deploy/storage.sh` leaves the header out if it cannot sync, and still serves logs.

The rule that kept a version over two minutes old is gone. The header is the operator's word, and nothing can check it.

**Test.** `tests/cluster/test_web_sync.py`. It replaces a script that emptied the files behind the back of a server that had synced them.
