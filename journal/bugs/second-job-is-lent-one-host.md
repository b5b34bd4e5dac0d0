# A second job was lent one host

**Found by** a tester, which is a model.

**How it showed.** It got three agents of one machine, whose crash took all its replicas.

**Cause.** Domains only broke ties between loans, and no loan was ever exchanged.

**Fix.** Each job gets a second host and a second domain if another job can spare or trade one. See [the design](../notices.md).

**Test.** `tests/bugs/notices/second-job-is-lent-one-host.py`, and `SchedulerTest.AJobOnOneHostGetsAnotherWhenOneComes`.

**Cost.** A trade drains an agent. Two agents that both hold replicas are never traded, since each would wait for the other.
