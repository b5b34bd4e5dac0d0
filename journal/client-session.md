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

## Parsing the input yourself

A worker that does not use `Feed` gets its splits from `await_grant`, as ranges of files.

- Whenever the answer is "pending", commit an empty step and ask again, so that the other tasks do not wait for your clock.
- A place in the cursor is a split and a record within it. When a split is used up, the cursor goes on at record 0 of the next.
- The last cursor must end at record 0 of the first split that the task does not get. After splits 0 to 4, that is split 5, record 0.
- A range counts bytes of text, after any decompression, and may end beyond the end of the text. In Parquet, it counts rows times an estimated size of a row.
- The commit that begins a split reads all of that split once more, to look for [repeated rows](../docs/reference/versions.md#each-night-is-trained-once).

## Precision and pace

- **Send fewer bytes.** Ask for bfloat16 where it is precise enough, and push `int8` to a `rowwise-adagrad` matrix. In C++, `Precision::kCoarse` shortens the pulls and pushes of such a matrix's rare ids further. If you push bfloat16 to a dense `adagrad` matrix of width 1, a server may also round the sum of several pushes to bfloat16.
- **Do not let a slow task hold the others up.** `pace` tells a task that others are waiting for it. The task can then give `begin_step` a time limit, or commit empty steps until it reaches `pace.mean_steps`. That number never asks for an empty step while a step must be redone.
