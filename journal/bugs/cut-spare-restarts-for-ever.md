# A third replica behind a cut was restarted for ever

- **Found by:** A model, with the simulator's lasting damage.
- **How it showed:** A server's machine was cut from its peers, and no other was free. The job trained, but the server was replaced in place every 8 s.
- **Cause:** A machine in trouble was still better than none.
- **Fix:** A server that its shards can spare waits until that machine's agent reaches the peer. If the peer has no machine, its shard's primary is tried.
- **Cost:** None measured.
- **Test:** `simulate --weather lasting --damage cuts`, which failed with "replacements cease".
