# One lost reply made train exit 1 while its job ran

**Found by** a model acting as an independent tester, at 71d9c1c. etcd applied the submission and did not answer, and an agent changed the record at once.

**Cause.** The submitter gave up on a swap whose outcome it did not know.

**Fix.** The script already held when this work began, since a queued command looked again after any outage. Now the submitter also recognizes its own job in the record, and waits for the store for as long as the swap is in doubt. Other changes of the record, as by `cancel`, try again.

**Cost.** None.

**Test.** `tests/bugs/store/lost-reply-fails-running-job.py`, which fails at 71d9c1c.
