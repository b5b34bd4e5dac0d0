# An open etcd passes if the agent has any login

**Found by** a model acting as an independent tester. An agent joined an etcd beyond loopback whose authentication had never been enabled.

**Cause.** `IsOpenEtcd` looked at what the agent was given, and not at what etcd demands.

**Fix.** An agent with credentials tries one read without them, and refuses an etcd that answers. Two lines of the unit test, which asserted that any credential suffices, went with the bug. The script now checks a password and a certificate, each demanded and not.

**Cost.** One request at an agent's start. If etcd is down, that takes up to 6 s and proves nothing; the agent then starts, since it may hold a running job's replicas.

**Tests.** `tests/bugs/security/open-etcd-passes-with-any-login.py`.
