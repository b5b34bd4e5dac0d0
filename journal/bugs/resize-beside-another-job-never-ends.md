# A resize on a shared cluster waits for ever

**Found by** a model that tested release 0.6.0. The command accepted five servers, and the job waited with four machines while another job held an idle one.

**Cause.** The command counted all machines, the master only those that it was lent, and the scheduler never heard of the resize.

**Fix.** The job's demand names the machines that its resize needs. The command divides the cluster as the scheduler would, and refuses a resize that the job's share could not hold.

The first fix stated the whole demand for the new number of servers, at the old servers' size. Another model showed that the scheduler then suspended the healthy job, as one that could not advance. So the wish is now a field of its own, which only loans read.

**Test.** `tests/bugs/saving/resize-beside-another-job-never-ends.py`, `tests/bugs/saving/resize-suspends-its-own-job.py`. `test_it_is_refused_if_no_loan_could_hold_it` has `--max-cores`.

**Cost.** The wish counts only the machines that keep replicas apart. A resize that would need still more machines of another job, for their memory or ports, is refused.
