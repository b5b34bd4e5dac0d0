# One unreadable block in a save point hangs the continuation

**Found by** a model that tested release 0.6.0. Servers were replaced as hung for seven minutes, and status never named the file.

**Cause.** EIO counts as an outage, and the master replaced each server before its five minutes of patience ended.

**Fix.** A read of a path that fails at one place for 20 s, while the job's list of inputs can be read, is damage. As for any damage to a part, two servers must say so. A manifest is read by the same rule. Remote storage is left out, since S3 throttles large objects while it serves small ones.

**Test.** `tests/bugs/saving/bad-block-in-save-point-hangs-job.py`.

**Cost.** A server reads a damaged part twice, so the job goes back after about 40 s.
