# A job could publish after its command had exited 1

**Problem.** A master sends `report.json`, storage falls silent, and the deadline passes. The command exited 1, and the write landed afterwards.

**Two worlds.** In the first, the request waits in a proxy and lands when the outage ends. In the second, the proxy has dropped it. The command has sent the same requests and heard the same silence in both, and its request to stop the write is unanswered in both. It must end at its deadline, so it gives one answer for both. "Failed" is untrue in the first world, and "published" in the second. Waiting would break the deadline, and S3 has no condition by which a signed write expires at a chosen second.

**Fix.** The command says that it does not know, with exit code 4. That covers a command that is stuck on storage or etcd once it has a job, and one whose attempt to stop the write fails. Nothing is lost in either world: the model has passed the gate, and the same command finds out without training again.

**Test.** `tests/bugs/job-control/overdue-job-publishes-after-outage.py`, which failed before. It used to demand that the write never lands, and now demands that it lands only after exit code 4.
