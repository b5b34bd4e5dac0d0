# A disk that was full for seconds ended a local job

- **Found by** a model acting as an independent tester.
- **Showed:** the disk under `--state` filled in mid-training. The command exited after 4 s, though the manual promises five minutes.
- **Cause:** `LocalCluster::WatchDisk` had its own limit of 3 s.
- **Fix:** the command says that it waits for room, and gives up after the same five minutes as a master.
- **Cost:** a job that fills its own disk fails five minutes later.
- **Tests:** `tests/bugs/hangs/local-full-disk-ends-job-early.py`, which now also frees the disk and demands progress within 30 s.
