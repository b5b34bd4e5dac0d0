# A killed probe's files stayed for ever

- **Found by:** A model acting as an independent tester.
- **How it showed:** `.probe-JOB` was still there after two publications.
- **Cause:** Its name held the job's id, and nothing looked for it.
- **Fix:** A publication removes the probes of earlier jobs. See [jobs-fight-over-one-probe](jobs-fight-over-one-probe.md).
- **Cost:** None.
- **Test:** `tests/bugs/remote-storage/probe-leftovers-stay.py`.
