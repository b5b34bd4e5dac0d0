# Status says that one returning disk is enough

**Found by** a model, in losing machines at scale.

**How it shows.** All three machines of a shard are lost. Status says "Unless one returns within 300 s of their loss, the job fails". One comes back, and the job still waits and fails.

**Cause.** The sentence was true of a server that had only been paused. A restarted one needs a second disk as proof.

**Fix.** Status names what the shard needs: two disks, a paused server, or one disk where the master knows the log's end. It also says when the job gives up.

**Test.** `tests/bugs/reporting/status-says-one-copy-is-enough.py`.
