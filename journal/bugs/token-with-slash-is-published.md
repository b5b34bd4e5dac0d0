# A token with an unescaped slash reached the report

**Found by** a model acting as an independent tester.

**Cause.** `https://TOKEN/REST@host/path` has the form of `https://hub/large@v1/path`, a URL without a login.

**Fix.** What is stored or shown leaves out all before the `@` if that is base64, which has no dot, and what follows is [a server's name](versioned-url-reaches-scorer-cut.md). Workers still get the param whole. Such a token is signed with the job, so a new one needs `--fresh`, or `%2F` from the start.

**Cost.** A path such as `https://hub/T5@v1.onnx`, on a server without a dot in its name, is shown without its start. A token before a name without a dot or a port is still taken for a path.

**Tests.** `tests/bugs/security/token-with-slash-is-published.py` fails without the fix. `LoginsTest.ATokenWithASlashIsHiddenButAVersionIsNot` has the forms that must stay.

**Later.** `wss://Hunter2/x@hub.invalid/t` and `https://Hunter2/x@hub/t` still reached the report. This search, and its unit tests, went when [params stopped being published](../secrets.md).
