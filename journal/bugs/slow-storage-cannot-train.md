# Storage that takes over 15 s for each GET cannot be trained from

**Found by** the model that [lengthened the tries of a read](replies-that-failed-jobs.md). At 17 s a GET, five workers were replaced in a minute, and no row was trained.

**Cause.** A first try ended after 15 s, and so did the master's patience with a worker that gets no input. Waiting longer for that one try would break the promise after a request that is really lost.

**Fix.** `OpenTries` keeps the earlier tries open beside the new one, and takes the first answer. Such a worker asks as often as its successors would, and reports that. It gets 55 s once a new attempt has failed to help, or a long wait has lately ended by itself. A worker that cannot connect gets no more than before.

**Cost.** One worker is still replaced before the master knows. Slow storage gets each request twice. A successor behind a mute proxy on its own machine is moved after 55 s, where it was 7.5 or 15. Speed was not measured.

**Test.** `tests/bugs/hangs/slow-storage-cannot-train.py`.

## A clock that S3 refuses

A lasting `RequestTimeTooSkewed` fails an export after five minutes, with that reason. On input the job waits as in any outage, and still did after nine minutes. Nothing gave the reason, so a worker now logs it.
Requests are now [signed with S3's time](skewed-clock-stops-input.md).
