# With --eval, a job did not wait for --out

- **Found by:** A model acting as an independent tester.
- **How it showed:** "task 0 failed 4 times without progress", 45 s into an outage.
- **Cause:** The comparison read the previous model without waiting for storage.
- **Fix:** It waits as the export does.
- **Cost:** None.
- **Test:** `tests/bugs/remote-storage/outage-at-end-fails-job-with-eval.py`.
