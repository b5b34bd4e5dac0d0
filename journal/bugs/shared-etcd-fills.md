# Jobs stop when a shared etcd nears its quota

**Open.** It is the cost of [leaving other programs' history alone](etcd-history-of-others-compacted.md), and `tests/bugs/store/shared-etcd-fills.py` shows it.

etcd frees old values only by compacting the history of all keys, so no client can free its own alone. Writing less would only put the stop off. No change was made. An etcd with `--auto-compaction-retention` is not affected.

We tried each way that etcd offers, on one member with another program's key and 30 MB of history:

| Tried, each with a defragmentation | Still in use |
| --- | --- |
| Putting the keys under a lease, revoking it, and deleting them | 30 MB |
| Compacting up to the other program's first write, which costs it nothing | 30 MB |
| Compacting everything, since its only key was never changed | 12 kB, but its read at that key's revision now fails |

Only the last frees anything, and no client can tell whether the other program will read or watch from an old revision. That choice is the operator's.
