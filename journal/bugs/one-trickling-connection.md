# One trickling connection holds the whole job

**Found by** a model, in the logs of a large run. The symptom is reproduced. That the real run had this cause is an inference.

**Problem.** A `deep` job with 13 tasks and 36 servers stalled for 33 s with no fault in force, until two machines were killed. The status once said that task 10 had no answer from shard 27,
and then only that reads waited at the staleness bound for task 10, "which is alive". That primary's log was lost with its machine.

**A wrong guess** was a cycle of waits, since longer steps with pulls ahead had just become the default. But the stage times show a read that took 33.8 s of network time, and ended at the failover.
It was asked 6 s before the rows stopped. Meanwhile every shard answered the other tasks at later clocks, so the bound, `WeightsLag`, and the shared room for steps and replies were all open.
`TrailsKeeper` does not apply to standing turns, and no joiner was left to yield to.

**Likely cause.** [Part of a frame counts as a sign of life](../catch-up.md), however small: in `ShardLink::Probe` for a reply, and in `WorkerHeartbeats` for a request.
So a worker whose connection trickles neither dials again nor complains, and the master sees a task that waits for a healthy shard. That machine's replication had taken seconds just before, while no sync took over 0.3 s,
which points to its network. Why one connection would stay slow is not known.

**Reproduction.** Train `deep` with 3 workers, 3 servers, `--step-rows 16384` and `--staleness 4` in a network namespace. With `tc`, limit one way of one worker's connection to one server to 64 kbit/s, by the worker's port, for 45 s. One run each:

| Slow way | Result |
| --- | --- |
| Replies | Once the others reached the bound, the job took three more steps, with the same "which is alive". The connection stayed, and nobody was replaced. Training had not resumed 12 s after the limit was removed, which drops its queued packets |
| Requests | The same two messages as in the real run, in the same order. Then the connection was given up, and the job ran at full speed on a new one |

**Fix.** A worker gives a connection up once one frame has been under way for 12 s, the time in which a server's link must carry a step of every worker, and would need over 30 s at that rate.
The first version lacked the second condition. It threw away frames that were nearly whole, and `large-steps-take-turns` then took 33 s for 21.
The worker times a reply itself, and the primary's heartbeats say how long a request has been arriving.
On a link that is slow for all connections, that only starts the frame over. So `TrickleWatch` gives the next connection eight times as long, until a minute has passed without such a frame.

**Cost.** Where every frame needs over 30 s, the first is sent twice. If the new connection trickles too, it is kept for 96 s. Frames that each take under 30 s are not noticed.

**Tests.** `tests/bugs/waits/one-trickling-connection.py` for replies, and `SessionTest.ARequestThatTricklesGetsANewConnectionWhichHasLonger`.
