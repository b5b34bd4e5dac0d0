# After a power cut, one of two disks is not enough

**Found by** a model, as the price of [refusing a lone disk](../lone-disk.md#the-problem).

**How it shows.** Power fails with two replicas in sync, and one machine never returns. The job does not go on, though the other's disk is whole.

**Cause.** A whole disk and one that was rolled back look the same.

**Fix.** [Nothing that survives the power cut can tell them apart](../lone-disk.md#why-the-store-cannot-prove-a-lone-disk-after-a-power-cut), so the job never goes on from that disk. It fails, and a [continuation](../continuations.md) trains the night again.

**Test.** `tests/bugs/replicas/lone-disk-never-goes-on.py`. Its worker is custom, so it gives `--give-up-after`.
