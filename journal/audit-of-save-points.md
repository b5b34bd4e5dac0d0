# The audit of save points

## The problem

Four changes came in together: [save points](save-points.md), [replies that stand in](stand-ins.md), [the servers' weights threads](server-threads.md) and [row numbers in the log](bytes-of-a-row.md). The [audit of chains](audit-of-continuations.md) assumed that a continuation starts from step 0, so it turned save points off. This check is by someone who wrote none of the four, on real processes, at 1a12758a.

**No run lost an update or gave a wrong answer.**

## The promises

| The promise | What checks it |
| --- | --- |
| Within a job, acknowledged updates survive, and a superseded attempt changes nothing. | `checks.py`, for each job of a chain |
| The published model holds each row and each (task, matrix, clock) once. | The same, on the last job's model. A task's steps must also join up across the save point. |
| A read is within the bound, also just after the loading. It shows only the save point's updates and its own job's. | `reads_are_within_the_bound`, `reads_show_their_own_jobs_updates_once` |
| Clocks, attempts and rows in status never fall within a job. | `status_never_goes_backward` |
| Every task advances within 30 s of the last fault, and a continuation within 30 s of its wait. | `tasks_advance_once_faults_stop`, `training_goes_on_after_the_wait` |
| A continuation begins with its save point's `rows`, and `rows_trained` is 0 or includes them. | `a_continuation_starts_from_its_save_point` |
| A save point has all that was acknowledged before the moment that its age gives, and nothing sent after it showed. | `a_save_point_is_as_new_as_status_says`, for every one that status named |
| Numbers rise, the newest is used, and the report describes it as status did. | `the_newest_save_point_is_used` |
| `rows_trained_again` is what had been reported, less the save point. | `the_report_counts_the_rows_trained_again`: between the rows shown and the rows sent |
| A chain publishes one version, and then its save points go. | `the_chain_publishes_one_version` |
| Only a lost shard is given up, and not before the wait. Zombies are not acknowledged. | As before, and `--patience` |
| With stand-ins and row numbers, each row reaches each lane once, and exactly the frequent ids are admitted. | `deep.py lanes admitted crowd redone` |
| With weights threads and row numbers, replicas keep the same bits. | `deep.py bits warm replicas deltas` |

## How the checker follows a save point

Attempt numbers go back with the rest, so two jobs of a chain may each have an attempt 3. A continuation therefore *inherits* only the attempts below its own first, from the job that made its save point. Each update's mark is salted with the job that sent it. So a step of the old job from after the cut shows in the model, although it has the right task, step and attempt.

Parts differ in their half-saved steps. The last job's model says which part had which, so its checks are exact. For a job without a model, each division that the first attempt's `redo` allows is accepted.

Joining both jobs' records into one history was the other option. But an old attempt's acknowledgements and reads are void after the cut, so nearly every check would have needed an exception.

`test_chain.py` forges the record of a real run with a save point in 11 ways, and each is caught by the check that is meant to.

## The runs

All ran on 8 shared cores, up to eight at a time, on a machine with a load of 90 to 100.

`chain.py --save-every 1s --wait 10`. With `--rounds`, the master is also killed or paused, or `run` is killed, at about the time of each swap.

| Seed | Further options | Losses | Save points shown | Half-saved steps in those that were used |
| --: | --- | --- | --: | --- |
| 101 | `--rounds 0` | empty, empty | 10 | 0, 0 |
| 102 | `--rounds 1 --gradients` | lone-disk, empty, kill | 24 | 0, 1, 0 |
| 103 | `--rounds 2 --pace 0.004 --sparse` | cut, pause, empty | 27 | 1, 4, 0 |
| 104 | `--rounds 2 --pace 0.004` | empty, kill, empty | 20 | 4, 0, 2 |
| 105 | `--rounds 1 --pace 0.002` | empty, three times | 25 | 3, 0, 2 |
| 106 | That, and `--gradients` | The same | 14 | 8, 1, 1 |
| 107 | As 105 | The same | 24 | 0, 1, 3 |
| 108 | As 106 | The same | 21 | 0, 0, 2 |
| 109 | `--rounds 3 --pace 0.005 --gradients` | empty, lone-disk, pause | 27 | 1, 1, 0 |
| 110 | The same | pause, lone-disk, cut | 25 | 0, 3, 5 |
| 111 | `--rounds 0 --pace 0.01 --gradients --save-every 20s` | empty, three times, all from the first job's save point | 1 | 0, 0, 0 |
| 112 | `--rounds 0 --patience` | None: three pauses of 40 s, and a machine away for 70 s | 66 | |
| 113 | `--rounds 1 --save-every never` | kill, empty, cut | 0 | |

Zombies sent only ten steps after a swap in the runs with save points, so that promise was tried little.

`deep.py`, with faults drawn from all kinds unless the line says otherwise. A lost ring is among the faults. To see that replies did stand in, three runs used a build that printed a line for each.

| Seed | Check and options | `--save-every 1s` | Faults | Lost rings | Stand-ins, at least |
| --: | --- | --- | --: | --: | --: |
| 201 | `lanes --defaults` | yes | 8 | 1 | |
| 202 | `admitted` | yes | 10 | 2 | |
| 203, 204 | `crowd`, `redone` | yes | 8, 14 | 1, 1 | |
| 205 | `lanes --defaults --elastic` | yes | 9 | 2 | |
| 206 | `deltas`, faults of processes | | 7 | | |
| 207, 208 | `bits`, `warm` | yes | 8, 10 | | |
| 211 | `lanes --staleness 6`, mostly pauses and delays | yes | 7 | 1 | 13,981 |
| 212 | `admitted --staleness 6` | yes | 7 | 2 | 12,027 |
| 213 | `lanes --staleness 6 --step-rows 128 --elastic` | yes | 8 | 2 | 5,413 |
| 214 | `replicas`, faults of processes | | 10 | | |
| 215, 216 | `admitted`, `lanes`, with `--defaults` | | 9, 9 | | |

The longest stall without a fault was 3.6 s. After its lost ring, `redone`'s network was within 0.035 steps of the calm one.
`drive.py --seed 301 --saturated --sparse --rounds 6 --faults processes links empty-disk old-disk` kept all five promises.

## What failed, and what was corrected

- Seeds 101 and 102 first failed a new check, because a job that has succeeded shows no save point. That is right, since the files are gone. The check now leaves out that state, and both seeds were run again.
- Seed 206 first ran with `--save-every`, and its export did not fail as the audit needs: the folder `parts` was there already. `deep.py` now refuses that pair.
- The manual said that `rows` are those that every part has. The master takes the smallest part's count, which is more if each part has some step that another lacks. That was found by reading, and no run showed a difference. The manual now says what the master does.

## What was not run

- **The staleness of a stand-in's values.** Only built-in `deep` uses stand-ins, and its workers keep no record of reads. These runs show that rows count once beside them. The bound itself rests on the simulator and `spec/reuse.pml`.
- A damaged or missing part, storage that is full, slow or remote, and a loss while a continuation loads.
- The schedule of save points, their cost, the room that they need, and `bytes`.
- A custom worker's chain with tasks that join, and PyTorch, `lr`, `fm` or `mf` from a save point.
- The bits of a model across a lost ring, since a redone step may read its own first half.
- How much work the weights threads took over was not counted. Work under 32 KiB stays on the loop, so the jobs with the smallest steps say little about them.
- A product with a planted bug, a sanitizer, and real machines.
