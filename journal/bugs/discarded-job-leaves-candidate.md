# A discarded job's late write left a candidate

- **Found by:** A model acting as an independent tester.
- **How it showed:** After `cancel --discard` had succeeded, the job's version appeared, and `promote` published it.
- **Cause:** A withdrawal interrupted only swaps of `report.json`.
- **Fix:** It also interrupts the swap of the next version's file.
- **Cost:** On S3, such a withdrawal uses up a version's number.
- **Test:** `tests/bugs/job-control/discarded-job-leaves-candidate.py`, which fails without the fix.
