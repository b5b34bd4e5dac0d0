# A spare server's crashes failed the job when a peer rebooted

- **Found by** a model acting as an independent tester.
- **Showed:** one of three machines made every server crash, and the job trained on the other two. One of those rebooted for 4 s, and the job failed.
- **Cause:** the crashes were counted while the server could be spared, so the first one for which it was needed was one too many.
- **Fix:** where each of its shards has two other servers that do not keep crashing, the job waits for them for five minutes without a commit, as it does after a failed disk. Where two of a shard's three servers keep crashing, the count still fails the job in seconds.
- **The first fix was incomplete:** the script still failed in one run of three. The rebooting peer's successor had been tried on the bad machine, and its crashes there made it look unsound. They no longer count. Nor does time in which a sound shard had nothing to commit use up the five minutes.
- **Cost:** with one bad machine and one that is gone for good, the job fails after five minutes.
- **Tests:** `tests/bugs/hangs/spare-crashes-fail-job-at-peers-reboot.py` and `Liveness.AMachineThatCrashesEveryServerFailsNoJobWhileAnotherIsAway`.
