# A primary that could not read its disk kept its lead

- **Found by** a model acting as an independent tester.
- **Showed:** every read of one server's disk failed, and a peer was lost. The peer's successor never caught up, though a third replica could have sent it the shard.
- **Cause:** a replica that cannot read its files writes them again from memory, however often, and the master drew no conclusion.
- **Fix:** a replica reports damage that it finds within 30 s of mending the last. Its server then hands over its leads. It is replaced as `disk_failed` once its shards have two other replicas in sync, or the only other that the job has. Its disk never counts as the proof for ending a last replica.
- **Cost:** two unrelated flaws in one shard's files within 30 s now replace the server.
- **Tests:** `tests/bugs/hangs/unreadable-primary-keeps-lead.py`.
