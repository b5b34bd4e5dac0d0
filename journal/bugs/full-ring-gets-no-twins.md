# A suspended ring of five servers on five machines got no twins

**Found by** a model acting as an independent tester, at 3aead47. Two machines died 25 s apart, and the job could not go on.

**Cause.** A twin never went to a machine with a peer, and in so small a ring all servers are peers.

**Fix.** A twin avoids only the peers in shards that cannot spare it.

**Cost.** None. Four servers on four machines still got no twins (`four-servers-get-no-twins.py`): after one loss, every pair that is left is the last of some shard. A twin with no other place now lies beside such a peer. The master could already read both disks on one machine, and move their servers apart. Three servers on three machines gain nothing from that, since one machine cannot commit.

**Test.** `tests/bugs/handover/full-ring-gets-no-twins.py`, which fails without the fix.
