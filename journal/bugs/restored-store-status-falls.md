# After etcd is restored, the job goes on and status falls

**Found by** a model acting as an independent tester. The master's attempt fell from 3 to 2, and clocks from 219 to 32.

**Cause.** A restore was noticed only if it had lost a decision.

**Fix.** The master's state counts its saves. The agents of shard 0's servers keep that count on their disks and repeat it to each master, who stops the job if it found fewer (`store_witnesses.cc`). [A backup that is under a second old](fresh-backup-status-falls.md) needed more. If the store lacks the whole job, `train` says the same words.

**Cost.** A small message and a synced write twice a second. A new master's first status may wait 2 s. Format: one more field in the state, and a file `servers/JOB/store-mark`.

**Tests.** `tests/bugs/reporting/restored-store-status-falls.py`, `tests/bugs/reporting/wiped-etcd-not-named.py`, `Master.StatusWaitsForAnAgentThatCanTellARestoredStore`.
