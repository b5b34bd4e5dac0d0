# A resumed job of 0.1.0 was trained twice

- **Found by:** A model acting as an independent tester, at 3aead47.
- **How it showed:** This release resumed and published a warm start that 0.1.0 had begun. The same command then exited 0 with a version that held the night twice.
- **Cause:** The list of a model's inputs is written at submission, and 0.1.0 wrote none. Success removes the default state folder, which was the only other record.
- **Fix:** Before it publishes such a job, the master writes the list, with the hashes that it takes for a job of 0.2.0 with over 1,000 files.
  `train` could not do it, since agents resume a cluster's job without that command.
- **Cost:** Before that one publication, the master reads both ends of each file and a sample between them. The model then has a night that is known by 0.2.0's rules: in renamed files, but not in rewritten ones.
  A model that 0.1.0 itself published still has no list.
- **Test:** `tests/bugs/trained-once/resumed-old-job-trained-again.py`, and `test_a_resumed_job_is_not_trained_again` in `tests/cluster/test_released.py`. Both fail without the fix.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
