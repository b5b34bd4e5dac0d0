# Jobs stop when a shared etcd nears its quota

**Still open.** It is the cost of [leaving other programs' history alone](etcd-history-of-others-compacted.md). `tests/bugs/store/shared-etcd-fills.py` is expected to fail, and `full-shared-etcd-names-its-remedy.py` tests that the stop does no harm.

etcd frees old values only by compacting the history of all keys, so no client can free its own alone. Writing less would only put the stop off. An etcd with `--auto-compaction-retention` is not affected.

We tried each way that etcd offers, on one member with another program's key and 30 MB of history:

| Tried, each with a defragmentation | Still in use |
| --- | --- |
| Putting the keys under a lease, revoking it, and deleting them | 30 MB |
| Compacting up to the other program's first write, which costs it nothing | 30 MB |
| Compacting everything, since its only key was never changed | 12 kB, but its read at that key's revision now fails |

Only the last frees anything, and no client can tell whether the other program will read or watch from an old revision. That choice is the operator's.

## Why no master that saves to etcd can avoid it

Each save of the master must be durable, so it is a revision, and a revision's bytes stay until a compaction. A quota of Q bytes therefore lasts Q / r for any rate r of saves: 34 to 100 hours today. The only call that frees them also ends every other program's reads and watches of old revisions. A client can do that unasked, fill the etcd and so stop every program, or stop itself. Nightjar stops itself. A new job is refused with the remedy, and a running one waits and loses nothing.

That argument covers only a master that keeps its state in etcd, so this is a bug and not a limit, as it was called for a while.

## Looking for writes that leave no history

We read etcd's history of 20 s of an `lr` job with two workers, on one member of 3.4.23.

| Key | Puts | Bytes |
| --- | --: | --: |
| The master's saves, two puts each while their keys are new | 85 | 53,468 |
| Its beats | 20 | 5,120 |
| The count of writes | 105 | 1,785 |

| Way out | Verdict |
| --- | --- |
| Beats as renewals of a lease, which add no history | It saves a twelfth of the bytes. |
| Fewer saves while nothing is decided | Every grant of a split must still be saved, so the stop only comes later. Status and the beats also rest on these saves. |
| The state in the ids of leases, which a client may choose, and which are durable without a revision | 125 grants took 0.8 s and hold 1 KB, about one save. They are not atomic, and cannot be compared and swapped. |
| The state on the delegates' disks, with only the election in etcd | This would end the bug, together with the first row. It needs a quorum write and a new fence between masters, and a job must still resume when its delegates are gone. |

None was built. The last is a new replication protocol, with its own proof.

## The remedy did not always work

While writing the limit's test, we found that a waiting job could go on waiting after `etcdctl compact`. etcd counts the freed pages only at its next write, and nobody wrote: it showed 75 MB in use for 9 s, and 2 MB after one put. `SharedEtcdTest` had hidden that with puts of its own. A process that finds etcd nearly full now takes a lease of one second, which is a write without a revision. The test no longer writes.
