# An audit of continuations

The tester, a model, had not written [continuations](continuations.md). It audited them from commit 2f1ae892 on, by what clients sent and got back.
It found no loss and no wrong answer. It found [one leak of secrets](bugs/printed-secret-stays-in-log.md), which is fixed, and [one test that had lost a demand](changed-tests-of-the-core.md).

## The promises

They come from the project's goal, the first stage of the design, and `docs/reference/continuations.md`. The checks are in `tests/audit/chain_checks.py`.

| Promise | Checked by |
| --- | --- |
| The five promises hold within each job. So status's clocks and attempts never fall under one id. | `each_job_keeps_the_five_promises`, which runs the whole earlier checker on each job's records |
| The published model holds each row once. | The same, on the last job: a count for every row, and a mark for every update |
| A job that fails later has also applied each update once, and none of another job's. | `reads_show_their_own_jobs_updates_once` |
| No zombie of the old job is acknowledged by the new one, or lands in it. | `zombies_are_not_acknowledged`, and the marks in reads and in the model |
| Steps, clocks and attempts start again under the new id. | `a_continuation_starts_from_the_beginning` |
| The old job fails openly, has one continuation, and never runs beside it. | `the_jobs_form_one_line` |
| No single fault and no pause of 40 s causes a continuation, and none comes before its wait is over. | `only_a_lost_shard_is_given_up` |
| A job goes on by itself after the wait. | `training_goes_on_after_the_wait`, with 30 s to spare |
| A chain publishes one version, under its first id, and the report lists the chain. | `the_chain_publishes_one_version` |
| The command exits 0, also if it was killed and repeated. The old replicas are deleted. | Assertions in `chain.py` |
| Warm starts, `--id` and `--secret` pass on. The old job's logs stay. | `tests/cluster/test_continued_nights.py` |
| `cancel` takes any id of the chain, and the same command follows or resumes the last job. | By hand, below |
| The limit of three, the wait for room, the deadline, the queue, and a custom worker's consent. | Only the author's `tests/cluster/test_continuations.py` |
| The wait of five minutes after a power cut or in a long job. | Not on real processes |

## How a stray update would show

The recorder's pushes were the same in every job: task 2, attempt 1, step 0 pushed the same numbers before and after a loss. A zombie's step could have taken the place of the new job's, and no count would have differed.
So each job now adds a salt from its id to every mark. A read or a model that holds another job's step has the wrong sum.

A failed job leaves no model, and the earlier checker then says nothing about "exactly once". But each read returns a count of updates and the sum of their marks, which must be that of the job's own first updates.

A zombie must also be able to do harm. Before each loss, one machine's workers are paused with their agent. They wake when the continuation trains, four seconds before the agent that would kill them. Each machine has only five ports, so the new job's servers tend to listen at addresses that the zombies know.

## The runs

Each run has 12 machines in network namespaces, 4 workers and 4 shards. A run of `chain.py` loses a shard three times, with `--give-up-after 15s`. At about each swap it also kills the master, pauses the master's machine until the continuation trains, or kills and repeats the command. Each job first gets two or three of the earlier audit's faults, one at a time.

| The loss | Times | From the loss until every task had saved a step |
| --- | --- | --- |
| Three machines are killed, and return later with their old disks | 4 | 16 to 33 s |
| Three machines are paused, and wake later | 4 | 17 to 35 s |
| Three machines are cut off together, and keep running | 4 | 21 to 34 s |
| Three machines restart without their replicas | 4 | 1 to 2 s |
| Three machines are killed, and only one restarts | 2 | 16 to 17 s |

The times over 30 s are those with a lost master, whose successor begins the wait again, as the manual says.

`chain.py --patience` has a wait of 60 s. It paused 3, 8 and all 12 machines for 40 s, each time with a whole ring among them, and kept one machine away for 70 s. No continuation started.

Seeds 880101 to 880107 gave 25 jobs, 45,265 steps, 160,831 cells read and 3,751 answers of status. Zombies sent 26 steps after a swap, and none was acknowledged. Every check passed, also with seed 880108 afterwards. The longest stall without a fault was 1.5 s. The runs shared three cores with each other, on a machine with a load of 50 to 180.

`tests/audit/test_chain.py` records a short chain, and then forges that record in twelve ways, at least one for each check. One of them puts an old job's step into the model in place of the same step of the new job. Each is caught.
I did not remove a safeguard from the product to see the audit fail.

## As an operator

- `deep` with default settings on eight agents lost three of them. Status said what it waited for, and for how long. The continuation started after 61 s, and `train` exited 0 with every row.
- `lr` and `deep` each trained a warm start with `--id`, whose command was killed before the loss. The rows and clicks were exact. The series then refused a night that repeated half of the continued one, and took a new one.
- `cancel` with the first id, without an id, and with `--discard`, a repeat of the command, and `--fresh` were each given five times, within about a second of the swap. A cancelled chain published nothing, and each folder ended with one exact version.
- A job of release 0.5.0 whose disks were all emptied before the upgrade was continued by the new release, with exact counts.

One message may puzzle: a command that resumes a continuation says `Resuming job` with the chain's first id, which `jobs` lists as failed.

`logs` showed a secret that a worker had printed, once the agent had restarted and the job had either been resumed with another secret or been followed by a later job. I tried two cures. Keeping replaced secrets in the job's record missed the second case. An encrypted copy beside the logs cured both, and I dropped it for commit 6044cedf, which keeps secrets out of the log file itself. `test_continued_nights.py` has both cases.
