# A master that could not hear discarded healthy shards

**Found by** a tester, which is a model.

**How it showed.** The master's machine lost large packets, so the master heard no server. After `--give-up-after` it gave up all shards, while the workers were saving steps on them.

**Cause.** One machine's word decided that a shard was lost. A stranded master was replaced only if some agent missed its machine altogether.

**Fix.** A master that hears too few machines is in doubt, and two other delegates each take a turn: see [second opinions](../second-opinions.md).

**Test.** `tests/bugs/witnesses/half-deaf-master-discards-healthy-shards.py` and `two-deaf-masters-give-nothing-up.py`, `self_check_test.cc`, `election_test.cc` and `ailing_master_test.cc`.

**Cost.** A real loss of a shard's machines now costs two changes of master, during which `status` may fail for a moment. A `--give-up-after` of under 45 s ends 4 to 20 s late.
