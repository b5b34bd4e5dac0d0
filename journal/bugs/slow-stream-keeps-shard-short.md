# A stream that trickles keeps a shard short of a replica

**Found by** a model acting as a tester. After heavy loss, TCP paced a joiner's stream at 18 kbit/s for over 30 s after its link was mended.

**Cause.** A primary never gave up a connection that moved bytes.

**Fix.** It dials again when a stream has carried under 50 KB/s for 12 s, and is less than 40% through its work. The old connection stays open until the new one is answered, so that neither end seems silent.

**Cost.** If the whole link is that slow, the frame or checkpoint under way is sent again. Each such try makes the next wait eight times as long, until the backup has received something that it can keep.

**Tests.** `tests/bugs/ailing/slow-stream-keeps-shard-short.py`, and `TricklingStream.*` in the simulator.
