# Params arrive with one another's logins

**Found by** a model acting as an independent tester. Two params that differed only before the `@` of a URL both got the last one's login, so a worker read another Azure container and the job exited 0.

**Cause.** Params went through `TakeLogin` and `WithLogin`, which keep one login for a URL and guess the likeliest for a host.

**Fix.** A param is opaque. Those that hold a URL travel whole in the job's encrypted logins, by their names; records and reports have them through `HideLogins`. A keyed signature tells jobs apart whose params differ in a name before an `@`. A user with a password, or a web token, is left out of it, so a rotated password still resumes its job.
The same mistake was in two more places: a PyTorch module got its params, and under `--code` its command, with no password at all.

**Cost.** Up to 22 KiB in the record that agents get. A scorer's module gets its params without logins, as before. The report does not show the name before an `@`, since it may be a token.

**Tests.** `tests/bugs/security/params-swap-their-logins.py`. `tests/cluster/test_passwords.py`, the general check.
