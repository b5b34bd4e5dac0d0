# Params that differed before an `@` were taken for the same job

**Found by** a model acting as a tester of [an earlier fix](second-quoted-password-is-published.md). Both were URLs with escaped slashes and a port. The second job resumed the first, and published a mix of both.

**Cause.** The backslash after the port made it look like a password, so all up to the `@` was hidden.

**Fix.** That backslash is no part of the host.

**Cost.** None.

**Test.** `tests/bugs/security/escaped-url-resumes-another-job.py`, which failed before.

The same tester found that a job whose record has such a param with its login no longer resumed. A stored param that equals the given one now counts as the same. That was checked against the build of ca09daa0, and has no test.
