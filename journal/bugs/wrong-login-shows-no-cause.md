# A wrong password shows only as "no master yet"

**Found by** a model. With an etcd password that stayed wrong, `status` and the job's command named no cause for about three minutes.

**Cause.** A master's last words reached the store only when the last agent gave up.

**Fix.** An agent that claims the next master puts its last one's crash in the job's record, and commands print it until a master listens. That covers any crash before a master listens.

**Cost.** One more field in the current record. An agent that has itself lost the store cannot write it.

**Tests.** `tests/bugs/reporting/wrong-login-shows-no-cause.py`.

**It needs an etcd that gets a processor.** The script failed once at a load of 160, and held in 18 runs afterwards. With etcd stopped for nine tenths of the time it fails alike in most runs: a slow etcd is seldom asked to check a password,
so masters take far longer than their usual 20 s to end with the refusal. A stalled disk under etcd, our first guess, does not do it. Ending a master 8 s after any refusal gained nothing that five runs could show, and was not kept.
