# A job stalled when a folder that it may not write removed its parent

- **Found by:** The journal, by reasoning.
- **How it showed:** The owner of `--init` published with `--keep 0`. The job's servers restarted, and failed again and again.
- **Cause:** A server without a snapshot starts from the parent, and the job could leave no hold on it.
- **Fix:** Such a job copies the version into its own `parts/` at submission. Servers and the gate read the copy if the original has gone, and publishing removes it.
- **Cost:** A warm start from a read-only folder first moves one model through the submitting machine, and `--out` holds that copy while it trains.
- **Test:** `tests/bugs/versions/read-only-parent-is-removed.py`, which stalls without the fix.
