# `logs` shows the password of a URL that an earlier job's worker printed

**Found** by reading, and reproduced by a model acting as a tester.

**How it shows.** A worker that parses its own input prints `piece.url`, which has the login of `--data`. `logs` hides the login at first. After one more job with the same `--state`, `logs` of the first job shows it. Release 0.5.0 does not, since it [gave the worker no login](own-parser-gets-no-password.md).

**Cause.** Output was [filtered as it is written](printed-secret-stays-in-log.md) only in a job with a `--secret`. Otherwise the file kept the password, and `logs` hides only the logins of the store's present job records and those that a running agent remembers.

**Fix.** The output of every job that has a secret or a login is filtered.

**Test.** `tests/bugs/security/printed-url-password-shows-in-logs.py`. It covers `--data` with a local state folder. A cluster's restarted agent, `--out` and `--store` were not tried.
