# Other apostrophes discarded a job's steps

**Found by** a model acting as an independent tester. With `teams'`, `Q4's` or Python's `u'` before a param's quoted URL, and a mail address after it, a new password started the job over. Release 3b752781 resumes it.

**Cause.** [The last fix](apostrophe-discards-steps.md) knew an apostrophe only between two letters. Any other opened a quote, so the URL's own quote seemed to close one.

**Fix.** An apostrophe after a letter or digit opens nothing, and one just before a URL always does.

**Tests.** `tests/bugs/security/other-apostrophes-discard-steps.py` fails without the fix. `LoginsTest.NoApostropheHidesTheEndOfAQuotedUrl` has the other forms.

**Cost.** Not timed. The fix has a regression that is open, without a test: in `'--db='redis://:a',pw@db` the quote before the URL closes, and the password reaches the report. ccdc6057 hid it. The tester also saw two odd quotings stored cut short.

**Later.** This search went when [params stopped being published](../secrets.md), and the script now gives its password with `--secret`.
