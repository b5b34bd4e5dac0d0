# A ring of five without a master lost a shard to a notice

**Found by** a tester, which is a model.

**How it showed.** Three neighbours of a cancelled job got notice. No file was handed over, since both machines that stayed held peers.

**Cause.** Only a twin could go beside a peer, and a draining machine made none.

**Fix.** A draining machine whose files cannot move gives them a twin, if a shard needs that. See [the design](../notices.md).

**Test.** `tests/bugs/notices/dormant-ring-of-five-ignores-notice.py`.
