# A late MOVE deleted `report.json`

**Found by** a model, by reasoning, and then shown with a proxy that deletes a MOVE's destination first. A master's slow MOVE arrived after a rollback had removed its draft. The MOVE failed, and the folder had no `report.json`.
The rollback was not undone: the job exits 1, and a second `rollback` restores the same version from its copy.

**Cause.** The swap needs a MOVE that is one rename, as nginx's is, and nothing checked that.

**Fix.** Before training, the probe moves a file that does not exist onto its own. A server that loses the probe is refused.

**Still open.** A server that finds the source, then deletes the destination, and then renames passes the probe. If it pauses after the first step while another writer swaps, the folder has no model until a `rollback`. No request shows those steps from outside, unless it falls between them. `Overwrite: F` would need a DELETE first, which has the same gap, and a PUT cannot be stopped at all.

**Cost.** Four more requests in each probe.

**Test.** `tests/bugs/remote-storage/late-move-deletes-report.py`, which failed before. [The paused MOVE](paused-move-deletes-report.md) was fixed later. No real server of either kind was tried.
