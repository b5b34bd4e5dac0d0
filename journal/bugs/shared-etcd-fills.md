# Jobs stop when a shared etcd nears its quota

**Open.** It is the cost of [leaving other programs' history alone](etcd-history-of-others-compacted.md), and `tests/bugs/store/shared-etcd-fills.py` shows it.

etcd frees old values only by compacting the history of all keys, so no client can free its own alone. Writing less would only put the stop off. No change was made. An etcd with `--auto-compaction-retention` is not affected.
