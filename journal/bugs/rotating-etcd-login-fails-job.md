# A master that started during a rotation of etcd's password failed the job

**Found by** a model acting as an independent tester, at 317b653. The agents' file had the new password 15 s before etcd did. Five masters ended within seconds.

**Cause.** A new process takes its first refusal for a mistake in the set-up, and a master is a new process.

**Fix.** A master tries for 8 s, so five take about a minute, on each machine in turn. Letting it wait for good was tried: with a file that stayed wrong, `train` only said that there was no master.

**Cost.** None.

**Test.** `tests/bugs/store/rotating-etcd-login-fails-job.py`, which fails without the fix.
