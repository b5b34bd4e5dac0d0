# `Fail` does not fail the job if its message is not UTF-8

**Found by** a model acting as an independent tester. The worker was replaced as silent, and the job published or never ended.

**Cause.** The bytes went into a protobuf string, so the master could parse no further report.

**Fix.** The session cleans and shortens a failure's text and a damaged record's place. The master does the same to the cause that it stores.

**Cost.** A message is cut at 4,000 bytes.

**Tests.** `tests/bugs/reporting/fail-with-non-utf8-message.py`, `SessionTest.TextThatIsNotUtf8StillReachesTheMaster`.
