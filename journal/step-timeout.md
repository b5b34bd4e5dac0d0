# Timeouts for custom workers

## The problem

The master learnt how long a custom worker's steps take, and gave each hung attempt's successor longer: 5, 7.5 and 15 s, then two minutes. A worker in `torch.compile` was killed three times before it got through. In the other direction, a spin after one step of 18 s cost 36 s, and a fourth hang two minutes, also after a resume. A hang looks like a long step until that ends, so no rule can be right about both.

## The rule

The user names the limits. `--step-timeout` is 20 s, which leaves 10 s of the promise for the successor. `--start-timeout` is 10 minutes, until an attempt has committed three steps with work. The worker counts those, so a new master knows at once. Both are in the run's record and not in the job's, so that a job that failed by them can be resumed with larger ones.

The learnt step lengths, the recurring step and the count of cuts at one cursor are gone.

## Whose start is long

These were weighed against the scripts in `tests/bugs/hangs`. Only the last was built.

| Option | Verdict |
| --- | --- |
| Every attempt's | A worker that hangs on one batch does so in its successor's first step. Each repeat would cost 10 minutes. |
| Only a task's first attempt's | A preempted worker compiles again, on a machine with a cold cache. |
| That of any attempt that computes | A compiling worker may wait for a child process, or for a lock that its neighbour holds. |
| Every attempt's, unless it follows a timeout | Such a successor gets twice the longest start that the job has seen, and at least the step timeout. |

So one measurement remains. Scoring gets the same limit, since a model may be compiled again for it.

The fifth timeout without progress fails the job. Counting timeouts as crashes would fail it at the fourth, which jobs survived before.

## Measured

One run each, with default settings, on a shared machine under load. A small network under `torch.compile` took 25.0 s for its first step and 2.8 s for its second. Killed, and with an empty cache, it took 18.8 and 3.1 s. Neither attempt was cut off. In `long-step-then-spin`, `recovery-grows-with-size` and `stalls-survive-resume`, the tasks went on 21 to 22 s after the hang.

## What it costs

A hang in a short step costs 20 s, where it cost 5. A first hang during a start costs 10 minutes, where it cost 15 s at most. Steps of over 20 s need the option.

Built-in workers keep the ladder, and with it the session's measure of idle time. The plan was to delete that, but it is what keeps their fourth hang within the promise while a long Parquet page still gets through.

## The finer rules

The manual states the rules that a user needs. These complete them.

- A custom worker has `--step-timeout` and `--start-timeout`. Once other faults have held its task up, a limit of 15 to 20 s is 15 s for one attempt. Scoring, and a start after a timeout, get twice the job's longest start, within those two. Any other start [is cut off at that limit, and then at eight times as much](bugs/unmeasured-start-hang-costs-ten-minutes.md).

The default `--start-timeout` of ten minutes is a long stall if a start really hangs. So unless you give `--start-timeout`, the master *cuts off* an unusually long start, and tries the task again. It does so when the start has taken all of these: over 20 s, longer than `--step-timeout`, and over twice as long as any start that the job has seen. Each time, the task's next start gets eight times as long. By default, the first start gets 20 s, the second 160 s, and the third the whole 10 minutes.

While most tasks are still starting, they may all be compiling. So the master cuts off only one of them, and cuts off the others only if that one's successor does start. If your worker needs over 20 s to start, give `--start-timeout`, and no start is cut off early.

These limits also hold for a worker that begins to score held-out rows before it has made three steps. Such workers do not wait for each other's trial, so if several hang together, all are cut off. The held-out split then gets the longer limit in whichever task takes it next.
