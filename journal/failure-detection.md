# Failure detection

## The problem

A silent machine may stall the job for 3 s at most, and no healthy process may be replaced, even with
27 processes a core. One timeout cannot do both. With 800 workers and 64 servers on 32 shared cores,
the job's own report showed a healthy worker waiting 32.6 s for the servers.

## What was chosen

Silence alone decides late, and silence with a second source decides early. The second source also
separates the two cases above: a frozen machine silences its agent too, while a starved process has an
agent that still reports it as running. So the short timeout (1.5 s) applies only when the process and
its agent are both silent and the servers miss it as well. `docs/reference/liveness.md` has every rule.

A broken link is judged only while the primary is idle and able to commit. An overloaded primary is
late for all 800 workers at once, and a majority vote would otherwise replace exactly the servers that
work hardest. Under a staleness bound a really broken link makes the shard idle within a few steps.

A statistical detector (phi accrual) was considered and not built. It learns from gaps between reports,
which are regular until the first pause that matters. The master keeps one number, the worst recent
lateness, and adds an allowance that it can compute in advance from processes per core.

## Measurements

`bench/stalls.py --workers 5`: 20 faults of each kind, 4 servers, one agent for each process, a real
etcd, all on loopback. The machine's 32 cores were shared with builds, at a load of 60 to 155. The stall
is the longest time in which a spared worker read no input, so read-ahead hides a little of it.

| Fault | Median | Worst | Spared attempts replaced |
| --- | --- | --- | --- |
| None | 0.18 s | 0.31 s | 0 |
| Worker killed | 0.15 s | 0.31 s | 0 |
| Server killed | 0.21 s | 0.52 s | 0 |
| Worker stopped | 1.20 s | 1.53 s | 0 |
| Server stopped | 1.31 s | 1.51 s | 0 |
| Worker's machine frozen | 1.95 s | 2.08 s | 0 |
| Server's machine frozen | 1.95 s | 2.47 s | 0 |
| A fifth of the workers and a server frozen, no spare machine | 2.09 s | 2.47 s | 0 |
| Master killed | 0.19 s | 0.38 s | 0 |
| Master's machine frozen for 10 s | 0.20 s | 0.36 s | 0 |

800 workers, 64 servers and 20 matrices ran as local processes for over 3.5 minutes at a load of 500
to 750, and nobody was replaced. The master took 5.5% of a core over 10 s of that run.

## What went wrong

- **Witnesses that were away.** After every machine had been frozen for 60 s, the first server to
  return said that everyone had been silent for 60 s, and four healthy workers were replaced. A server's
  word now counts only for the time since its own reports became regular.
- **Learning from the wrong gaps.** An idle spare that returned from a pause counted as a late report,
  which by the rules would raise the patience from 1.5 s to 7.5 s for up to a minute. Only working machines teach now.
- **Stopped is not always decisive.** A worker throttled by SIGSTOP and SIGCONT is usually seen stopped.
  Its report must be overdue too.
- **Timeouts that add up.** The allowances for a starting job, a first contact and mass silence were
  summed, to 20 s. In the simulator that was most of several 22 s recoveries. Mass silence now stands alone.
- **A wrong guess.** The listening clock looked essential for surviving a paused master. With wall time
  in its place the unit tests still passed: their master reads its whole backlog before it judges, and
  a master that hears no server distrusts itself anyway. The clock stays, since a real event loop may
  read only part of the backlog first, but no measurement shows that it is needed.

## Later

Lateness was one number for the cluster, so one late machine slowed every verdict. `fault-cost.md` has what replaced it.
