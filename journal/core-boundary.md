# The core's boundary

## The problem

At b86985e the replication core knew what it trained. `JobSpec` had 42 fields and was named in 190 files, and one
library compiled every `.proto` file, with each depending on all the others. So a new field of the CSV schema
recompiled the replicator. The ledger kept label totals, row fingerprints and the level sample under those names, and
the master called the mathematics that calibrates a click model. A new model would have had to edit both.

One thing constrained every option: logs, snapshots and master states of three releases hold those values, and an
interrupted job must resume with them.

## The job

| Option | Verdict |
| --- | --- |
| Nest a shape inside `JobSpec` | No. Stored jobs and every `report.json` would need a migration, and every `job.workers()` above the core an edit. |
| Give the shape `JobSpec`'s field numbers, and parse the same bytes twice | No. Four of its facts, such as "the worker is the user's", are derived and not stored, and nothing would check that the numbers stay alike. |
| A `JobShape` that `ShapeOf` derives, and that is never stored | **Chosen.** It costs a copy of 14 fields. A field that the core needs is named in three places, which is the friction that we want. |

The description, splits, scores and exported parts cross the core as `bytes`. Protobuf encodes a message field and a
bytes field alike, so the stored ones kept their numbers and needed no migration. `ShardMap` takes either kind of job,
because scoring makes one for each key, and must not copy the matrices for that.

## What a step carries

| Option | Verdict |
| --- | --- |
| Bytes that a callback from `learn` merges, inside the ledger | No. Replicas must agree to the bit, and recovery would run a model's code. |
| One list of named counters | No. Every old log and snapshot would need a converter, and each step would carry names. |
| Three general rules, in the encodings that were stored | **Chosen.** Counters are added, keyed counters are added by key, and kept bytes are appended up to a limit. |

The old label sums were a weight, a count, one sum and a range. Their section's header had a count that was always 0,
which now says how many further sums follow. In snapshots the one sum became a repeated field, which protobuf reads
from the old scalar. So a model can count up to 64 things without an edit to the core, and nothing is converted.
The weight stays a named counter, because the master divides the loss by it for every model.

## Finishing

The order stays in the master, since it is a matter of safety: score, save the settlement, and only then export. What
the scores and the settlement mean moved to a `Finisher`, which asks the job's `ModelKind`.

The finisher keeps its running sums. A pure `Merge(bytes, bytes)` would be tidier, but would parse and write up to a
megabyte on the master's thread for each scored split. We did not build it.

The settlement is the one thing whose encoding changed, since it was two fields of the master's state.
`pb::Calibration` has their numbers, so `AdoptStoredCalibration` reads it from the state's unknown fields. Calibrating
such a job again is no substitute: some shards may have exported with the old shift.

The simulator now has a finisher of its own, which adds numbers. It no longer runs the real calibration, whose result
it could only check for being the same in all orders. It still checks that, and now also that the counters are exact.

## Evidence

b86985e was interrupted in four jobs of 20,000 rows and one worker. Each state was resumed twice by b86985e, which
agreed with itself exactly, and once by this design. The largest differences were:

| Job, and where it was stopped | Weights | Level and averages |
| --- | --: | --: |
| `lr`, past 12,000 rows | 8e-7 | 8e-7 |
| `fm`, likewise | 0 | 0 |
| `mf`, likewise | 2e-8 | none to compare |
| `lr`, with its parts exported and its held-out rows not yet scored | 0 | 0 |

Rows, clicks and the highest rating were equal. The new program was built with `-O1`, which may be why the last digits
differ; the search for the shift stops at 1e-6. `tests/cluster/test_released.py` resumes stored jobs of all three
releases, and two unit tests pin the old bytes. No object file of `src/core` includes the schema any longer.

## What is left

- `job/model_base.h` says that `fm` has the matrices of `lr`. That is a fact of the model format, which the registry
  needs, and stored models have no field for it.
- Code that upgrades old models names `lr` and `fm`. No later model can have such files.
- `MatrixSpec` still has fields that only `learn` and the registry read, such as `columns`. They are part of
  `report.json`, so moving them would change that.

## The finer rules

The manual states the rules that a user needs. These complete them.

- A step may also carry counters, which the ledgers add up, and bytes, which they keep. Click models use these for label totals and the level sample.
