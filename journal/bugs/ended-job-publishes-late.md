# A job that was ended while publishing could still publish, and could not be discarded

- **Found by:** The journal, by reasoning.
- **How it showed:** After `train` had exited 1 at its deadline, a late write made the model current. `cancel --discard` refused such a job for ever.
- **Cause:** Only the store could stop a master, and not once it had been allowed to publish.
- **Fix:** `train` and `cancel` withdraw the publication in the folder. They leave a `.withdrawn` file for that run, which every swap of the job looks for at its last moment, and then upset the swaps that are past that point: by removing their drafts or, on S3, by rewriting `report.json`. What the folder then holds is final. If storage is out of reach, or the write is of an S3 folder's first report, nothing can stop it, and both commands say that it may yet publish.
- **Cost:** Two more listings for each publication. `cancel` may wait a minute for storage. Format: one more kind of empty file in `versions/`.
- **Test:** `tests/bugs/job-control/ended-job-publishes-late.py`, which fails without the fix.
