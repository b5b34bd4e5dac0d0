# A changed JSON param resumes the earlier job

**Found by** a model that tried to break c0767bff. The param held a URL and, further on, a mail address. A change between the two resumed the failed job, which published 5,005 for 10. 3b752781 has it too.

**Cause.** All between `://` and `@` was taken for a password, which may be rotated.

**Fix.** A closing quote ends a URL. A supposed login with a space, a quote or a separator counts towards the job's identity, so doubt makes another job.

**Cost.** Rotating a param's password that has such a character unescaped makes another job.

**Tests.** `tests/bugs/security/json-param-resumes-another-job.py`.
