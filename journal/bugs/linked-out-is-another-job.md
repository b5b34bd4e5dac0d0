# --out through a link counted as another job

- **Found by:** The journal, by reasoning.
- **How it showed:** The same command, spelt through a link, queued behind its own job, or started over instead of resuming it.
- **Cause:** Jobs are compared by the text of `--out`, since links must stay for other machines to follow.
- **Fix:** A command recognizes an unfinished job for the same folder under any spelling. One that failed on a cluster is excepted, as its spelling may be why. Two local jobs with different state folders still know nothing of each other, and the check `parent` keeps them apart.
- **Cost:** Up to three more reads of the store at submission.
- **Test:** `tests/bugs/job-control/linked-out-is-another-job.py`, which fails without the fix.
