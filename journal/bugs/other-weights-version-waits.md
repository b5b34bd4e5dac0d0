# A job with snapshots of another weights version waited

**Found by** the journal, as the cost of [leaving such snapshots alone](other-weights-version-deleted.md).

**Cause.** The master took the refusal for a failed disk, and restarted the servers in the hope that it would pass.

**Fix.** A replica says that it needs another release. If its shard is down, the job fails at once and names the version.

**Cost.** None.

**Tests.** `tests/bugs/versions/other-weights-version-deleted.py` now also demands that failure. `Stalls.SnapshotsOfAnotherReleaseFailTheJobByName` has it in the simulator.
