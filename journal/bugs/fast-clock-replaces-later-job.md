# A fast clock let an earlier job replace a later one's model

- **Found by:** A model acting as an independent tester.
- **How it showed:** Both jobs exited 0, and the earlier one's model was current.
- **Cause:** A job's generation was raised only above those of finished versions.
- **Fix:** It is also raised above every job that has left its list of inputs in the folder.
- **Cost:** None.
- **Test:** `tests/bugs/job-control/fast-clock-replaces-later-job.py`.
