# An outage of under a minute failed a warm start

- **Found by:** A model acting as an independent tester.
- **How it showed:** "server 0 failed 4 times without progress".
- **Cause:** A refused connection got 4 s of retries, and each failure counted against the server.
- **Fix:** Reading `--init` waits for storage as the export does.
- **Cost:** None.
- **Test:** `tests/bugs/remote-storage/outage-fails-warm-start.py`.
