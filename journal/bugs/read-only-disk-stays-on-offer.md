# A machine with a read-only disk went on offering servers

**Found by** a tester, which is a model.

**How it showed.** Every new master ended a healthy server to move it to that machine. The scheduler left such machines with a job that had only its least, beside idle ones. And an urgent job waited for ever for an agent that could not delete a spent folder, and so never left its job.

**Cause.** Only a master's memory knew of the bad disk.

**Fix.** When a server cannot start or a spent folder cannot be moved, the agent tries a write. If that fails, and not for lack of space, the agent stops offering servers and forgets the spent folders. It tries again every 5 s.

The scheduler and new jobs hear of that at once. The running job hears of it only once it has called the machine's folders spent. Until then a shard may need them, and a job whose disks are all bad must still fail with the cause, and not wait for machines.

**Test.** `bad-disk-gets-healthy-servers.py`, `bad-disk-keeps-urgent-job-from-starting.py` and `lent-bad-disks-are-never-exchanged.py` in `tests/bugs/ailing`.

**Cost.** One small write after such a failure. A disk that fails only under a running server, or on an idle machine, is still known to the master alone.
