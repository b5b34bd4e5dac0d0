# An outage turned off the check for changed input

- **Found by:** A model acting as an independent tester.
- **How it showed:** With storage down for 10 s as training ended, the model of a replaced file was published.
- **Cause:** `CheckUnchanged` took every error for success.
- **Fix:** Only a file that is gone passes. The master waits for storage, as it does to publish, and any other error fails the job.
- **Cost:** Publishing waits for the input's storage.
- **Test:** `tests/bugs/exactly-once/outage-hides-changed-input.py`.
