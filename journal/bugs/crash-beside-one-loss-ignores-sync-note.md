# A crash beside one lost machine lost a job, despite the sync note

**Found by** a model acting as an independent tester, which read [the change that added the note](pause-in-write-and-one-loss.md).

**How it showed.** With two replicas, the machine of the master and one server was lost, and the other server was killed a second later. The job waited for the lost disk, in 3 of 3 runs. With the master alive, the kill had to fall in half a second before the verdict.

**Cause.** The master read notes only under a configuration that cannot commit. But it keeps a configuration while none of its members reports, and without a bound it never gave up the silent member.

**Fix.** A note also counts while the configuration still names the attempt that wrote it, since nothing commits without that attempt. The Spin model already allowed this.

**Cost.** None known.

**Tests.** `tests/bugs/replicas/crash-beside-one-loss-ignores-sync-note.py` and `Recovery.ASyncNoteProvesADiskWhileTheOtherReplicaIsSilent`, which both failed without the fix. The second also checks that a disk shorter than its note does not lead.
