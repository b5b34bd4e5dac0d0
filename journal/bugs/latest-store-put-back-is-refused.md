# The latest store was refused after an old backup had been tried

**Found by** two testers (models). It was a regression of b6bf65b3.

**How it showed.** A job met a restored store, and stopped. The operator put the latest store back, as the message says. The job was refused there too, and only `--fresh` was left.

**Cause.** Agents note every failed run, so that no backup revives it. The stop for an outdated store is a failed run too, but only in that store.

**Fix.** An agent first asks the store whether the run ended for that reason.

**Cost.** One read of the master's state for each failed run and delegate.

**Tests.** `tests/bugs/witnesses/latest-store-put-back-is-refused.py`, and `AgentDiskTest.AFailedRunIsRememberedButNotHeldAgainstTheNext`.
