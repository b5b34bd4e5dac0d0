# A suspended job's lost machine was not made up for

**Found by** a model acting as an independent tester. Two of a suspended job's three machines died 12 s apart, beside two idle ones, and it never went on. With two replicas, one loss was enough.

**Cause.** Only a running job has a master to notice a loss, and servers to copy from.

**Fix.** The agent of the running job's master calls the roll of the machines that hold a suspended job's files (`roles/dormant_watch.h`).
Where a shard could not spare a disk, that disk's agent copies the server's folder elsewhere, as a draining one would, and keeps its own. The copy, a *twin*, is one more entry among the shard's in-sync disks.

| Option | Verdict |
| --- | --- |
| Resume the job for the repair | It would stop the urgent job for as long as the loading and copying take. |
| Build the lost server's folder from its peers' | The copy of a disk that was rolled back would vouch for that disk, and acknowledged steps would vanish in silence. |
| Copy everything at each suspension | It needs no roll call, but doubles the disk of every suspended job, and makes up for no later loss. |
| **A twin for each disk that is left** | A twin has its original's server number. A server runs in one place, so the two never count as two disks. |

Two things in the master were wrong for twins at first. It wrote the list of disks anew from the old in-sync set, which dropped them. And with two of three servers silent it doubted its own hearing, and gave up neither.
A twin now records the attempt that had stopped, which settles both.
And two servers with twins on one machine both claimed it, so one was never read. The later one now goes to its other twin.

**Cost.** One loss takes two copies, not one, until the job has resumed. With two replicas, every suspension takes them. A twin goes only where it takes under half of the free disk.
A machine that merely reboots causes the same copies. While a job is suspended, the roll is called every 2 s, and its state is read every 10 s.

**Not helped.** A job that has failed or was cancelled is not watched: an idle cluster would do so for ever, for up to eight jobs that nobody may want. Nor is a disk that goes bad under an agent that still answers.

**Tests.** `tests/bugs/handover/suspended-job-not-repaired.py`, `tests/bugs/handover/suspended-job-loses-machine-after-machine.py`, and `Twins` in the master's tests.
