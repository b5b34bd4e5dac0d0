# A restored store revived a cancelled job

- **Found by:** A model acting as an independent tester.
- **How it showed:** A suspended job was cancelled. After etcd was restored, it resumed by itself and published.
- **Cause:** Only the store knew of the cancellation.
- **Fix:** A suspended job that is ended gives up the run as which it would have resumed, and `cancel` withdraws that run in `--out`. Also, when a job finds the store outdated, the jobs that it suspended fail and wait for their commands.
- **Cost:** `cancel` of a suspended job writes to `--out`, and waits for storage that is out of reach. If it cannot write there, it warns, and only the second rule protects the job.
- **Test:** `tests/bugs/store/restored-etcd-revives-cancelled-job.py`, which fails without the fix. In `restored-etcd-revives-cancelled-job-later.py` the other job has succeeded before the restore. Without the fix, the cancelled job published there too.
