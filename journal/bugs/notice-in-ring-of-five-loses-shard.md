# A ring of five lost a shard to a notice

**Found by** a tester, which is a model.

**How it showed.** Three neighbours got notice. No server moved to the two machines that stayed, and one shard was lost.

**Cause.** A server could join a peer only for a shard that was down to one machine, and draining machines counted.

**Fix.** They no longer count. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-in-ring-of-five-loses-shard.py`, and the simulator's oracle for notices.
