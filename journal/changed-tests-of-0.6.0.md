# A second reading of the last changes before 0.6.0

The reader was a model that wrote none of these changes. It judged from the diffs, and ran only what this page says. [The earlier readings](changed-tests.md) have the rule.

## Changed tests

| Commit | Test | Verdict | Why |
| --- | --- | --- | --- |
| f0473737 | Seeds 3011601 and 3089865 | Stricter | They were expected to fail, and must now pass. |
| bc5c0b36 | `EndHangsLikeLongStarts` | Stricter | The simulator excuses only some of the hangs that it did. |
| bfdc5d64 | The trial `ring-notice` | Stricter | It also runs with three servers. |
| 18d38b9a | The busy hour in `test_only_new.py` | Stricter | It has lost its mark, and must pass. |
| 8f343c72, 4919362b | `test_resize.py`, the simulator's seeds | Stricter | They only add assertions and cases. |
| 4a470d2e | The simulator's audit of moves | **A little weaker,** accepted | In about 4% of the seeds without faults, or with only the master's, a worker now takes every core, and a planned move is excused. Those machines are overloaded, as one-core ones are. Other causes of a replacement, and all promises, are judged as before. |
| 32e46889 | `Pace.ALargeServerMovesOnlyIf…` | **Weaker in time,** accepted | The long job has 40 s for its move, not 15, which is the new rule. A new test bounds that from below, and no promise rests on it. |
| 359a6c04, before its rebase | The simulator with two jobs | As strict | A suspension excused the same replacements before, but was missed if it lasted under 50 ms. |
| 1e64e323 | `sorted-night-taken-for-repeat` | **Weaker without `--id`,** accepted | A refusal now passes if it names `--id`, on the proof below. The script also demands that a true repeat is refused. |

The disks of `week.py` grew from 2 to 4 GiB in f5683688, since `train` refused the job. The reader made that change itself, and nobody else has read it.

## The proof about sorted nights

[It says](bugs/sorted-night-taken-for-repeat.md) that a new sorted night cannot be told from one that repeats 1,000 rows of the last. We agree. In 4,000 drawn pairs of nights from each world, 94% of the rows had an equal one in both. The correlation of the nights' counts was 0.00 in one world and 0.05 in the other, with a spread of 0.05. Its best threshold erred in 31% of each, although it knew the true mix of rows.

## Changes to the product

**c1d3691f** is accepted. It only adds a refusal, before any snapshot or hold begins. The master always lists the old and the new number of servers, and `resize` allows only numbers that pass, so no true order is refused. The commit has no test of its own.

These were tried on real processes, once each, and nothing was wrong.

| Commit | The case | What happened |
| --- | --- | --- |
| bc5c0b36 | Three tasks of under two steps all hang as they score. | They were replaced after 22 s, and exactly 600,000 rows were scored. |
| | The master is also killed, 10 s into the hang. | They were replaced after 33 s, since the new master times them anew. |
| | Each attempt's first score honestly takes 25 s. | Each was cut off once, and the job ended after 48 s. |
| 6bc88b90, 8f343c72 | A resize from 3 to 6 servers, with and without a master that is killed as they load. | The rows were exact. The longest stall was 0.7 to 1.0 s, and `earlier_jobs` had the old job's time. |
| bfdc5d64 | All three machines of a ring get notice at once, with small tables. | They were gone in 2.7 s, with no continuation, and all promises were kept. |
| 4919362b | 24 rounds of cut links, held for up to 20 s. | All promises were kept, and the longest stall afterwards was 3 s. The commit's own case was not staged. |

**f5683688,** the auditor's own change, was read by another model and accepted. It doubles the disks of `week.py`, on which `train` would otherwise refuse to start the job. No limit, fault or seed changed, but a disk now has more room before it fills. CI does not run that script.
