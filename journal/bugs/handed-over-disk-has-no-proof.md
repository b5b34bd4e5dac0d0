# A disk was handed over without its proof

**Found by** a tester, which is a model.

**How it showed.** A cancelled job's three machines drained to one spare. The resumed job did not trust that one disk, and started over.

**Cause.** The proof that a lone disk is whole is its server's last synced position, which stayed in the old agent's memory.

**Fix.** The record of a handover carries those positions. They lower the shards' commit bounds by the rule that holds when a successor reports them. See [the design](../notices.md).

**Test.** `tests/bugs/notices/handed-over-disk-has-no-proof.py`.
