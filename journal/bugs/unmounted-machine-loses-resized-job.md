# A machine that lacks the mount of --out loses a resized job, or fails the export

**Found by** a model that tested release 0.6.0, in four scripts. A resize deleted nine sound replicas and started from the first row. An export failed on every repeat. A master on such a machine failed the job while a sound machine was idle.

**Cause.** The local backend creates missing folders, so the files landed on the machine's own disk, under the mount point. Nothing looked for them until they were needed. The master took its own view of `--out` for everybody's.

**Fix.** Before a part, a manifest or an export is written to a path, the machine must find the job's list of inputs there. A server that does not, or is refused, says so for five minutes, and its machine's leads go to backups. An export is tried regardless once no other replica could do better, so a folder that is gone for everybody fails the job as before. A master that does not find the list has its agent stand aside, if another may run the master. The master also finds every part before it writes a manifest.

The first fix failed a running job once several masters had missed the list. Another model showed that a share which came 30 s late after a power cut then ended the job: see `late-share-after-power-cut-fails-job.py`. Now only a job that has not opened fails so.

**Still open.** Servers are not moved for this. If all machines of one shard lack the mount, the job makes no save point and fails at its export, with its replicas kept, as `unmounted-ring-fails-export.py` shows. Moving them needs a way to tell that case from a folder that is gone for everybody, or every server would be moved in turn.

**Test.** `tests/bugs/saving/unmounted-server-loses-resized-job.py`, `tests/bugs/saving/resize-beside-unmounted-machine-loses-all.py`, `tests/bugs/saving/unmounted-server-fails-export.py`, `tests/bugs/saving/unmounted-master-fails-job.py`.

**Cost.** One spoiled cut and two hand-overs every five minutes, while the mount is missing. A new job whose only master lacks the mount fails 3 s later.
