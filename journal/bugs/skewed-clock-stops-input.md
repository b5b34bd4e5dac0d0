# A wrong clock stopped S3 input for good

S3 refuses a request that was signed over 15 minutes from its own time. That passes if the process was only paused, so the job kept trying.

| Option | Verdict |
| --- | --- |
| Fail after some minutes | It ends a job over one machine's clock. |
| Give libcurl the time in `X-Amz-Date` | Release 7.88 then sends that header twice. |
| Sign the request ourselves | Chosen: 60 lines. It also ends the refusal of keys with `.` or `..` by newer releases of libcurl. |

A `RequestTimeTooSkewed` reply's `Date` now corrects the process's time for AWS, as AWS's own clients do. That costs one refused request. No other refusal sets the time, so a proxy with a wrong clock cannot spoil it.

A clock that is ahead also made fresh credentials look expired, and those were never sent. They are now sent, and S3 decides. That case has no test.

**Tests.** `tests/bugs/remote-storage/skewed-clock-stops-input.py`, and `AwsSignature`.
