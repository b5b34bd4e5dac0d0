# A second URL's password is published

**Found by** a model acting as an independent tester. A password reached `report.json`, etcd and `status` if its URL was not the first of its word, or was in a worker's traceback.

**Cause.** `SplitUrl` finds one URL, and was given free text. Last words were not looked at.

**Fix.** One function, `HideLogins`, cleans every URL of any free text: params, the command, last words, the message of `fail`, `nightjar logs` and usage errors. Where it is unclear which `@` ends a password, it hides up to the last.

**Cost.** A shown text may lose more than a password. A worker's own log file, on its agent, holds what it printed, and a password that it prints outside a URL is not recognized.

**Tests.** `tests/bugs/security/second-urls-password-is-published.py`. `tests/cluster/test_passwords.py`.
