# A damaged disk hid its whole twin, and the suspended job was lost

**Found by** two models, one testing the fixes and one checking recorded requests, at 3aead47. After one bit rotted during a suspension, the job waited for a twin whose machine was up, and failed after 300 s. The fix of suspended-job-not-repaired caused it.

**Cause.** The shard counted the twin as an absent disk, while its server stayed on the original for as long as that had a folder.

**Fix.** A disk that has been read and lacks data, or stays unreadable, leaves the shard's list if a twin is at hand. The server then moves to the twin. The last of a pair stays listed, so no server goes to and fro.

**Cost.** If the twin's machine is away too, the shard waits for it.

**Test.** `tests/bugs/handover/twin-blocks-recovery-from-damage.py` and `tests/bugs/handover/damaged-disk-hides-twin.py`, which fail without the fix. So does `Twins.AreReadIfTheirOriginalLacksItsDataThoughTheyMayLackItToo`.
