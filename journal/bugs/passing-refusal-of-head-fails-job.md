# One passing refusal of a HEAD failed the job

- **Found by** a model acting as an independent tester.
- **Showed:** S3 answered the master's last look at an input file with 400 RequestTimeout, and the trained job failed.
- **Cause:** a passing refusal is known by the code in its body, and the reply to a HEAD has none.
- **Fix:** after a 400, 403 or 409 to a HEAD on S3, a GET of one byte finds the cause. If that works, the HEAD is repeated for up to 4 s, and if its refusal may pass, for the usual minute.
- **Cost:** one more request before a lasting refusal is reported.
- **Tests:** `tests/bugs/store/passing-refusal-of-head-fails-job.py`.
