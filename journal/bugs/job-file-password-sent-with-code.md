# The store's password is sent with the code

**Found by** a model acting as an independent tester. `run job.toml --code .` gave every worker the job file, with the submitter's etcd password in its `store`.

**Cause.** Only the files of `--store-login` and `--store-key` were left out.

**Fix.** The logins that the command was given for etcd are taken out of the URLs in every sent file, so a wrapper script is covered too. A binary file that has one is refused. Leaving the job file out was rejected: workers may read it.

**Cost.** An interrupted job of 0.4.0 with such a file now has other code, and resumes with `--keep-code`.

**Tests.** `tests/bugs/security/job-file-password-sent-with-code.py`. `tests/cluster/test_passwords.py`.
