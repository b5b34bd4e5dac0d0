# Nightjar compacted other programs' history in etcd

**Found by** a model acting as an independent tester. Another program kept 80 MiB in the same etcd. After one job, an old revision of its key gave "required revision has been compacted".

**Cause.** etcd compacts all keys or none. Nightjar did so above 64 MiB, whoever had written them, [so that its own history would not fill the quota](../store.md).

| Option | Verdict |
| --- | --- |
| Never compact, and ask for `--auto-compaction-retention` | An etcd of Nightjar's own, set up by the old manual, would fill. No call says whether that option is on. |
| Compact if no other key exists | A queue's keys are often all deleted, while its readers still replay their history. |
| Compact only when nearly full | It makes that case rarer, but lets 2 GB of history build up. |
| Also look for others' deletions | Chosen. With no other key alive, any other history must end in a deletion. |

**Fix.** Two counts in one transaction show that no other key exists. Two watches, one on each side of the prefix, then show the deletions since the last compaction. A watch never says that it has caught up, so each also covers a marker that Nightjar has just deleted. Any doubt means no compaction.

Nightjar's history could then fill a shared etcd, whose alarm stops every program. So it reads the quota from `/metrics`, and stops writing 64 MiB short of it. The job waits, and names the remedy. `deploy/etcd-member.sh` now has etcd compact itself.

**Cost.** A shared etcd needs its own compaction, even if the other program is a second Nightjar cluster. Where `/metrics` is not served, or the quota is under 64 MiB, there is only a full etcd's own message. A process checks after its first write and each 8 MiB, so the margin is not exact.

**Test.** `SharedEtcdTest.IsNeitherCompactedNorFilled` and `EtcdStore.HistoryStaysInsideTheQuota` each write 160 MB under a quota of 130 MB.

## How fast history grows

An independent test read etcd's bytes in use, on one member of 3.4.23 with three agents of b86985e. Each job ran for 12 s after its first rows, so the times are extrapolated.

| Cluster | Revisions a second | Growth | Time to the default 2 GiB |
| --- | --- | --- | --- |
| Idle | 0 | 0 | Never |
| 2 workers, 3 servers | 9 | 21 MB an hour | 100 hours of training |
| 16 workers, 12 servers | 10 | 63 MB an hour | 34 hours of training |

The bytes follow the number of workers and servers. An etcd with a retention of an hour holds up to two hours of history, so a job of many hundreds of workers may need a shorter one.

## Two faults in that fix

**A user of one prefix never compacted,** though the manual recommends such a user. So an etcd of Nightjar's own would have stopped its jobs after those hours.

| Option | Verdict |
| --- | --- |
| Watch the prefix, and look for a revision that it lacks | It sends all 64 MiB again, while writes wait. Not built. |
| Count Nightjar's revisions in one key | Chosen. Every write also puts `~writes`. If that key's version accounts for all of etcd's revisions, nobody else has written. |

The count cannot cover what 0.3.0 wrote, so the search stays for that. A user of one prefix on such an etcd still needs etcd's own compaction.

**A job that waited went on adding history.** Where another program had only deleted keys, each retry searched again, and wrote two revisions of markers into the last 64 MiB. A process now remembers the deletion that it found, and searches again only once that has been compacted.

`EtcdStore.AUserOfOnePrefixCompactsOnlyWhereNobodyElseHasWritten` and `SharedEtcdTest` test these.
