# Serving the page without costing the master

The master's one thread judges who is alive, so time spent on a viewer could get a healthy worker
replaced. And a status is only true once the store has confirmed, after the request, that this master
still leads; each such check is a write.

## Choices

| Question | Chosen | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| Server | About 120 lines on Asio, on its own thread: GET only, one request a connection. | cpp-httplib holds a pool thread for each connection, so a few idle clients lock the rest out, and stopping waits for them. |
| Freshness | Requests gather, and one query answers all that came before it. At most two queries a second. | A cached status: a paused, deposed master would wake and show clocks older than its successor has shown. A query for each request: viewers would set the store's write rate. |
| Port | Its own. With `--ports`, the agent sets the last one aside; otherwise it follows from the job's id. | Any port of the range: it could take the one that a server needs later, and Prometheus could not find it. The master's port: the handshake has the listener speak first. |
| Metrics | Written directly, as no label holds a user's text. The test parses them with Prometheus's Python client. | prometheus-cpp: one more shared library at every start, for no fewer lines. |

## Measured

`build/synthetic_page` serves a made-up status of 800 tasks, 64 shards, 20 matrices and 200
replacements: 210 KB of JSON, and 19 KB of metrics. Single runs, on 32 cores under a load of 115.

| What | Result |
| --- | --- |
| Start and stop of the server, 201 times | 0.76 ms the first time; median 0.16, worst 5.7 |
| 1 viewer asking without pause for 6 s | 12 answers, 70 ms of CPU |
| 200 such viewers | 2,400 answers, 490 ms of CPU |
| Drawing and layout in headless Chromium | 271 ms the first time, then 7 to 44 |

## A wrong guess

The lag map was to be scaled by the staleness bound. The first real job, with a bound of 3, showed a
task 22 clocks behind: tasks report once a second, at different moments, and take tens of steps in
between. The scale now adds two reports' worth of steps at the present pace, and the page says so.
In a stall the pace is zero, and the task that holds the others back gets the full colour.

## Another wrong guess: ranking by clock

The others wait for a slow task at the staleness bound, so its clock is never far behind. The page now ranks by the time that a task does not spend waiting,
divided by its steps. Both totals were already in its reports.

## Showing the end

The agent kills the master as soon as the store says that the job has ended, so every job ended in "the master does not answer".

| Option | Verdict |
| --- | --- |
| The agent serves the page | Not built. It would show suspensions and deadlines too, but needs the whole status path twice, and a local job leaves no agent. |
| Every master stays a few seconds | Not built. It slows each job for a page that is seldom open. |
| Every tab keeps a request open | Not built. A browser allows six connections to a host, and a headless one never finds such a page idle. |
| **The master stays 3 s if a page is open** | Chosen. A hidden tab, whose timers may fire once a minute, sleeps in a request that the job's end answers. |

## A paused master keeps its port

Its successor took another port, or with `--ports` had no page. Killing the old one would free the port, but a master that wakes and finds itself fenced is a case that the tests
should go on meeting. `SO_REUSEPORT` would give the paused one half the connections. Now the agent opens the socket and hands it to each of its masters, and whichever is awake accepts.

## The finer rules

The manual states the rules that a user needs. These complete them.

- On the page, the slowest task has the fewest rows a second, not counting its waits. Time left goes by as many past rows as are left.

In a job with a range of workers, a task may be marked `joining` or `leaving`.

In a large job, tasks report less often, and `task_report_ms` gives the interval. With 900 machines, a task's clocks can be 9 s old, so tasks can seem further apart than the staleness bound allows. Faults still show at once.

A page that is open follows a new master or a resumed job on the same machine, and shows how the job ended.

After a [continuation](../docs/reference/continuations.md) or a resize, the phases are those of the chain's last job, and `planning` is 0. A further phase, `earlier_jobs`, then has all the time until that job's first master started.

## Activities and stages

`time_spent` has the seconds that `workers` and `servers` spent on each activity, summed over their processes. Divide by `elapsed` to get a share. A process has several threads, so its shares can add up to more than 1. Custom workers report no activities.

| Activity | What the process was doing |
| --- | --- |
| `input` | Reading files. |
| `parsing` | Decoding rows. |
| `numbering` | Finding a step's distinct keys. |
| `computing` | Computing gradients. |
| `awaiting_turn` | Waiting for its [turn](../docs/reference/learning.md#steps-and-turns). |
| `awaiting_read` | Waiting for the weights that it pulled. |
| `awaiting_save` | Waiting until earlier steps are saved, so that it may commit another. |
| `yielding` | Pausing, to leave a [slowed machine](../docs/reference/deep.md#large-jobs) to its server. |
| `reading` | On a server: looking up weights for pulls. |
| `merging` | On a server: adding up pushes. |
| `applying` | On a server: updating weights. |
| `network` | Working on sockets and encryption. |
| `disk` | Writing logs and checkpoints. |
| `serving` | The rest of a server's work. |

`stage_times` has the `mean`, `median`, `p99` and `longest` seconds of each stage of a step. It covers only the time since the present master took over. That master also logs these times when the job ends.

| Stage | What it covers |
| --- | --- |
| `turn` | The time in which a pull waits for other tasks. |
| `network` | The rest of the pull's time. |
| `compute` | From the pull's answer to the push. |
| `queue` | From a step's arrival at the primary to its entry in the log. |
| `sync` | From that entry until it is on the primary's disk. |
| `replication` | From that entry until it is on all backups' disks. |
| `apply` | From the commit until the primary's weights have the update. |
| `round_trip` | From sending a task its latest weights to applying its gradients. |

In a `deep` job with [two lanes](../docs/reference/deep.md#large-jobs), `late_rows` shows how stale the network's gradients are. It is the mean number of the job's rows that the pulled weights lacked when their gradients were pushed. In other jobs it is 0.

In `phases`, `planning` leaves out the time in the queue. `scoring` and `exporting` run at the same time.
