# The token of a `from` reached the model's folder and the store

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** The list of inputs had each `[[matrix]]` table as it was given. In etcd, a job's record had every URL with its query.

**Cause.** Only `--data` and `--eval` were searched for queries, and the store's records were signed but not encrypted.

**Fix.** A night's options are dropped if any has a query, so that night cannot be replayed. The next night drops those of earlier nights too. A job's records in etcd are encrypted: see [stored fields](../stored-fields.md). `tests/cluster/test_tokens.py` covers the store.

**Test.** `tests/bugs/forgetting/token-of-vectors-is-published.py`.
