# The queue

In 692b20d a second team's job was refused and told to use `--fresh`, which ended the first team's. Starting any job also
deleted the copies of the one before, so a job that failed at night could not be resumed in the morning if another had run.

## Who holds a place

| Option | Verdict |
| --- | --- |
| Each command retries until the cluster is free | No order, and nothing to list. |
| Store whole jobs, and let agents start the next | A job would outlive its command. But a plan fixes the parent model and the machines, and both change during a wait. Agents would have to plan, with the submitter's credentials: a scheduler of our own. |
| etcd's lock service | Fair, but its keys are unsigned, and a rerun cannot keep its place. |
| **A signed ticket with a lease, held by the command** | Chosen, and the only one built. |

The price is that a waiting job is lost with its command. Cron, systemd and Kubernetes all keep the command running or repeat it,
and a repeat inherits the ticket's place.

Tickets are only advice. The swap of the current record still decides, so a command that was paused between seeing its turn and
taking it loses the swap, and queues again. Each process has a ticket of its own, even for the same command. With a shared one,
two copies would both plan at once, and the loser would clear the winner's restart points from `--out`.

The request is examined twice: before the wait, so that a typing error does not cost hours, and after it. Whether `--init` names an
empty folder had been settled once at the start, which would have let a second night train from nothing over the first.

## Whose job it is

A user's name is not enough, since containers and service accounts share one, and a host's name changes with each pod. `--fresh`
therefore needs the same owner and the same `--out`. That prevents accidents; it is not access control.

## Earlier jobs

The current record lists them, so one swap both starts a job and decides whose copies are kept. A separate key for each would let an
agent see the new job first, and delete too much. The list is short because every agent reads it. It always has the last two jobs:
with a queue, the next job often starts before the last one's command has looked again.

## Deadlines

The command alone cannot enforce one, since it may be gone. If every agent did, one wrong clock among 900 would end the job. The
master's agent does, and the job's own commands.

## Alerts

The master's metrics end with it, and a night that never ran has no master. The store could keep the last outcome, but a local job
has none afterwards, and a rollback does not pass through it. So the metrics are read from the model's folder. A job that is refused
before training leaves nothing there, which is why `train` can also write them, with its exit code.

## etcd's passwords

The gateway cannot take a user from a client certificate, and refuses one with a common name once users are switched on. So a
certificate admits a machine and a password names the user. A process logs in only when etcd asks, which also covers expired tokens
and restarts. A refusal is final only before the first success; later it may be a rotation, and is waited out like an outage.

## Priorities

A nightly job waited 163 s behind another team's experiment.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| How to suspend | One swap of the current record, which lists the job as an earlier one that has not ended. Its processes die as in a power cut, which the promises already cover. | Cancelling through the master: a second state to tell from a user's cancel, and the urgent job would wait for a master that may be gone. Pausing the processes: they would keep their memory. |
| When | After the urgent job is planned and has passed the gate's first checks, so one that is refused disturbs nobody. | At its arrival. |
| Who resumes | The candidates, who read the record anyway. The record keeps the job's logins, and no plan is needed. | Its command: a job on agents outlives that. |
| A waiting job between the two priorities | The suspended job resumes, and is suspended again once the other is planned. | Having the candidates read the queue first. That saves a start, but a ticket that waits for the suspended job's `--out` would then deadlock with it. |

A job never suspends one for the same `--out`: its publication would leave the other nothing to publish over.

## History and logs

The current record goes to every agent, so it cannot list a month. A job gets a small key under `history/` just before the record forgets it, which is when
its state is final. Only commands read or write those keys, so their load does not depend on the cluster's size.

| Where logs live | Verdict |
| --- | --- |
| In the store | Not built. The load would grow with the cluster. |
| In `--out` | Not built. A killed process uploads nothing, and storage that fails is what one wants the logs for. |
| Fetched from a port on each agent | Not built. Workers' machines have no open port, and a thousand first contacts take 10 s. |
| **On the machine, fetched over the links to a candidate** | Chosen. It costs nothing until somebody asks, and then 32 agents answer at a time. |

The price is that a machine takes its logs with it, a master's decisions too. While the store has the job's state, `logs` also prints the replacements from there.

## The finer rules

The manual states the rules that a user needs. These complete them.

- A suspended job has no master, so the agent of the running job's master watches the machines that hold its files. One that does not answer for 3 s counts as lost. A shard that is down to two disks, or has only two replicas, gets twins.
- A twin that stands in is copied in turn. If the original proves damaged when the job resumes, the job waits for its twin as for any disk.
- A twin needs an agent with room for its server and without the last other disk of one of its shards.
- To tell whether a command repeats a job, `train` samples a few blocks of up to 64 local files, or of the first on a web server.
- A command that reaches an unfinished job's `--out` through another path follows, resumes or replaces that job. A new job always writes through its own command's path.
- `cancel` of a suspended job also leaves a note in `--out`, if it can write there, so that a restored store cannot publish the job. The agents that read the store note it in their state folders too, and end the job again if a restored store offers it.
  If a publishing master is gone or the deadline has passed, `cancel` withdraws the publication, for which it must be able to write `--out`. That fails if the version has been made, or if an S3 folder's first `report.json` may be on its way.
- If a job was publishing at its deadline, the command withdraws the publication as `cancel` does, or exits 0 if that has landed.
  Where it cannot, or no command follows the job, the model may yet become current; the same command then finds out.
- A silent machine stays in `nightjar agents` for up to two minutes.

A `run` whose `--init` is its `--out` would train on top of its own result if it started over. So it starts over only after a command has reported its success. If the job ended while no command was following it, the next identical command only prints the result.

A job is also suspended when so many machines are lost that another job cannot advance or start for 10 s, or for 2 s if its machines have notice. Agents that have yet to leave a job do not count for the next. The cluster then chooses the job with the lowest priority, and the youngest among equals. That job may first need a master to record what its servers hold. If it has lost its only machine for one, it borrows another job's, and that other job is suspended for the moment.

If several jobs ran side by side and have ended, `--discard` needs the id, so that it cannot delete the wrong one.

`cancel` also leaves a note in `--out`, so that the job stays cancelled even if the store is restored from a backup. It warns if it cannot write that note within 15 s. A command that replaces a job leaves the same note.

If the deadline passes while the job is publishing its model, there are three outcomes:

| The case | The result |
| --- | --- |
| The command can stop the publication. | Nothing is published, and the command exits 1. |
| It is the first model in an S3 folder, whose write cannot be stopped. | The command completes the publication and exits 0. `nightjar jobs` lists the job as succeeded. |
| Storage or etcd does not answer. | The command cannot tell whether the model will become current, and exits 4. Repeat it to find out. |

A command that is stuck on etcd or on storage still exits, about 10 s after the deadline, or 8 s after Ctrl-C.

`nightjar logs` shows the logs of the machines that are up. It also leaves out empty logs. The agent of a local cluster logs to `STATE/logs/agent.log`.
