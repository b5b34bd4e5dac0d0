# Jobs stop when a shared etcd nears its quota

**A limit.** It is the cost of [leaving other programs' history alone](etcd-history-of-others-compacted.md), and `tests/bugs/store/shared-etcd-fills.py` tests it.

etcd frees old values only by compacting the history of all keys, so no client can free its own alone. Writing less would only put the stop off. An etcd with `--auto-compaction-retention` is not affected.

We tried each way that etcd offers, on one member with another program's key and 30 MB of history:

| Tried, each with a defragmentation | Still in use |
| --- | --- |
| Putting the keys under a lease, revoking it, and deleting them | 30 MB |
| Compacting up to the other program's first write, which costs it nothing | 30 MB |
| Compacting everything, since its only key was never changed | 12 kB, but its read at that key's revision now fails |

Only the last frees anything, and no client can tell whether the other program will read or watch from an old revision. That choice is the operator's.

## Why this is a limit

Each save of the master must be durable, so it is a revision, and a revision's bytes stay until a compaction. A quota of Q bytes therefore lasts Q / r for any rate r of saves: 34 to 100 hours today. The only call that frees them also ends every other program's reads and watches of old revisions. A client can do that unasked, fill the etcd and so stop every program, or stop itself. Nightjar stops itself. A new job is refused with the remedy, and a running one waits and loses nothing.

## The remedy did not always work

While writing the limit's test, we found that a waiting job could go on waiting after `etcdctl compact`. etcd counts the freed pages only at its next write, and nobody wrote: it showed 75 MB in use for 9 s, and 2 MB after one put. `SharedEtcdTest` had hidden that with puts of its own. A process that finds etcd nearly full now takes a lease of one second, which is a write without a revision. The test no longer writes.
