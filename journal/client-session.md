# The worker's session

## Problem

At full size a worker talks to 64 shards, and a message costs a server as much as 20 KB of payload. An
acknowledgement, a reply and a heartbeat for each step and shard would triple the frames. Yet the worker must
notice a dead connection, resend exactly what a new primary lacks, and never stampede.

## Decisions

**Acknowledgements ride on read replies.** They are cumulative, so a step's own acknowledgement usually arrives one
reply late. The price is that a worker which stops committing would never hear of its last step. It asks with a bare
request when the caller waits, when the window is full, or after about 600 ms. The same bare request is the liveness probe, and goes
only to a shard that owes something. `ASteadyStepCostsOneRequestForEachShard` holds this in place.

**Silence is counted in unanswered probes, not in seconds.** With a timeout, a worker that wakes from a 40 s pause would
find all 64 connections overdue, and redial them before reading the answers in its sockets. Probes are sent only while the
worker runs, so its own pause counts as one. The first version allowed six probes whatever was in flight. A step that takes
longer than that to cross a slow link would have been restarted for ever, so the allowance now grows by one for every 2 MiB.

**A short ledger is lost data only if its reign is not older.** The plain rule was to fail the job when a Welcome shows
fewer steps than the shard had acknowledged. But placements can arrive late: a worker may be served by a primary in reign 3, and then be
pointed at the deposed primary of reign 2, which has not heard the news. This was found by reasoning, not in a run. Welcome now carries its reign.

**A failure is thrown only after the master has answered.** A worker may be the only witness that acknowledged steps are gone.
If it exited first, its successor would resume from the shorter ledger and nobody would know.

**An idle task ticks at the others' pace.** A task with no split must tick, or it stalls everyone. Ticking freely is wrong too:
at a step each round trip it would run thousands of clocks ahead, and its first real read would wait for all the others to get there. Each empty
step therefore waits for a read of no keys, which the staleness bound holds back like any other.

**The cursor may not move back.** Otherwise one empty step with a default summary would make the next attempt start from the first record,
and train everything twice without an error.

**A thread of its own runs the connections.** Driving them from the caller's thread would save two wake-ups a step, but
reports would stop while the caller computes, and a long Python step would look like a dead worker. The network thread tests
the caller's condition itself, so a read of 64 replies wakes the caller once.
