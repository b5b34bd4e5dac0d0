# Nightjar compacted other programs' history in etcd

**Found by** a model acting as an independent tester. Another program kept 80 MiB in the same etcd. After one job, an old revision of its key gave "required revision has been compacted".

**Cause.** etcd compacts all keys or none. Nightjar did so above 64 MiB, whoever had written them, [so that its own history would not fill the quota](../store.md).

| Option | Verdict |
| --- | --- |
| Never compact, and ask for `--auto-compaction-retention` | An etcd of Nightjar's own, set up by the old manual, would fill. No call says whether that option is on. |
| Compact if no other key exists | A queue's keys are often all deleted, while its readers still replay their history. |
| Compact only when nearly full | It makes that case rarer, but lets 2 GB of history build up. |
| Also look for others' deletions | Chosen. With no other key alive, any other history must end in a deletion. |

**Fix.** Two counts in one transaction show that no other key exists. Two watches, one on each side of the prefix, then show the deletions since the last compaction. A watch never says that it has caught up, so each also covers a marker that Nightjar has just deleted. Any doubt, such as a user who may read only the prefix, means no compaction.

Nightjar's history could then fill a shared etcd, whose alarm stops every program. So it reads the quota from `/metrics`, and stops writing 64 MiB short of it. The job waits, and names the remedy. `deploy/etcd-member.sh` now has etcd compact itself.

**Cost.** A shared etcd needs its own compaction, even if the other program is a second Nightjar cluster. Where `/metrics` is not served, or the quota is under 64 MiB, there is only a full etcd's own message. A process checks after its first write and each 8 MiB, so the margin is not exact.

**Test.** `SharedEtcdTest.IsNeitherCompactedNorFilled` and `EtcdStore.HistoryStaysInsideTheQuota` each write 160 MB under a quota of 130 MB.
