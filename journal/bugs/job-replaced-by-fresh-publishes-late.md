# A job that --fresh had discarded still published

- **Found by:** A model acting as an independent tester.
- **How it showed:** Its late write became current, and the new job was refused.
- **Cause:** Only `cancel` and the job's own command withdrew a publication.
- **Fix:** A submission withdraws that of the job that it replaces. If that fails, it says so and goes on.
- **Cost:** Such a submission may wait a minute for the old job's storage.
- **Test:** `tests/bugs/job-control/job-replaced-by-fresh-publishes-late.py`, which fails without the fix.
