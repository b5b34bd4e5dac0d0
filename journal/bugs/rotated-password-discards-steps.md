# A new password with an `&` discarded a job's steps

**Found by** a model acting as an independent tester of 81dfb290. A failed job's command was repeated with a new password in a param, and started another job.

**Cause.** [That commit](json-param-resumes-another-job.md) counted every login with a separator towards the job's identity, since it might be the text between a URL and a mail address.

**Fix.** That reading needs a host before the separator, and `user:word` is none. The doubt stays for a host, and wherever the login has a space, `/` or `=`.

**What stays.** A password such as `12&ab` or `a&b=c` must be percent-encoded to be rotated.

**Test.** `tests/bugs/security/rotated-password-discards-steps.py`, and `LoginsTest`.
