# A wrong password shows only as "no master yet"

**Found by** a model. With an etcd password that stayed wrong, `status` and the job's command named no cause for about three minutes.

**Cause.** A master's last words reached the store only when the last agent gave up.

**Fix.** An agent puts its master's crash in the job's record, and commands print it until a master listens. That covers any crash before a master listens.

**Cost.** One more field in the current record. An agent that has itself lost the store cannot write it.

**Tests.** `tests/bugs/reporting/wrong-login-shows-no-cause.py`.

**With a starved etcd.** The script failed once at a load of 160, and fails alike with etcd stopped for 0.45 s of every 0.5 s. A stalled disk under etcd, our first guess, does not do it, and ending a master 8 s after any refusal gained nothing. There were two causes.

| | Runs that named the cause within 40 s |
| --- | --- |
| Before | 1 of 4, after 29 s |
| A master logs in however slow etcd is. Putting logins off is meant for a crowd of agents. | 3 of 4, after 20 to 29 s |
| Also, an agent writes a master's last words as soon as it has them. A slow master had been replaced by another agent's before it ended, so its own agent made no claim to carry them. | 8 of 8, after 18 to 24 s |
