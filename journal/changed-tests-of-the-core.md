# Changed tests of the core, read by a second reader

The reader, a model, had written none of these changes. It compared each test with its form in a77cfe63.

## Continuations

| Test | The change | Verdict |
| --- | --- | --- |
| `three-lost-machines-lose-shard`, `lone-disk-never-goes-on` | They got `--give-up-after=10s`. | Accepted. The 30 s and the 100 steps are as before, and the continuation must also make up the old job's steps. They no longer speak for the default of 60 s, which `test_continuations.py` times. Neither looks at a model, which [the audit](audit-of-continuations.md) does for both losses. |
| `two-rolled-back-disks-lose-updates` | It demands exact counts, and no longer that the job keep the ten steps. | **Accepted for rolled-back disks, by the proof below. Its control had become weaker,** since it would have passed if whole disks had lost those steps. The control demands them again. |
| `status-says-one-copy-is-enough` | It demands the right words, not the absence of the wrong ones, and watches for 15 s, not 35 s. | Accepted. It fails if the job stands still and the words are missing, so both changes make it stricter. |
| `test_a_ring_that_comes_back_empty_publishes_nothing` | It got `--give-up-after never`. | Accepted. Its assertions are unchanged, and the default has tests of its own. |
| The simulator's `masters.cc` | A master's outcome is compared with what status had shown when the master began to save it. | Accepted. Promise 4 lets overlapping answers come in either order, and users read an outcome from the store, never from a master that wakes. |
| The simulator's scenarios | About three seeds in four allow continuations. Some are warm starts, or count every shard as large. | Accepted. No limit, count of seeds or pinned seed changed. A job that gives up counts as sound only if a shard is really stranded, and its continuation must then publish. The failure after five minutes now has only a quarter of the seeds. |

## The proof about two rolled-back disks

[The proof](losses-beyond-one-fault.md#two-disks-that-are-both-rolled-back) is accepted, with one repair and one limit.

- It said that only the store and the disks of A and B can be read afterwards. But a worker's or the master's machine could have kept a note of step 30 on its own disk. The worlds are alike only if those also run on A, B and C, which the proof now says.
- It shows that no rule of *recovery* can tell the worlds apart, given that a step is acknowledged from three disks. A design that also wrote each step to the store before acknowledging it would never reach world 2. It would stop training whenever the store does, and the proof rightly counts it as a fourth replica.

World 1 is a power cut and one lost machine, so waiting for ever is no way out. The claim that the model still holds each row once is checked on real processes, by the script and by `test_lost_ring.py`.

## Three other commits

| Commit | The change | Verdict |
| --- | --- | --- |
| f75ebd5a | A test's input has the archived model's date in its name. | Accepted. The assertion is the same, and the test no longer depends on today's date. |
| 5fa02bb8 | Every model has format version 6. Tests of which version a model gets are deleted or demand 6, and `expiring-mf-keeps-format-3` is deleted. | Accepted. They guarded against an old scorer that takes a model which it would misread, and it now takes none. Reading old models is tested as before. |
| 5fa02bb8 | `AJobThatStatesNoDemandRunsAlone` is deleted with its rule. | Accepted. A new job may now start beside a job of an earlier release that has not yet said what it needs. That can cost time until its master says so, and no saved work. No test covers that case. |
| 4d50dad8 | The ledger's tests give their steps an attempt, a number and a clock. | Accepted. The expectations are unchanged, and the steps are now ones that a server would take. |

### Could sound operation trip an assertion of 4d50dad8?

I found no way. These were the likeliest.

| Assertion | Why it holds |
| --- | --- |
| A recorded step is the task's next, from its owner. | A step that is read from a log is judged first, by the same rules as in a77cfe63. A bad one gives an error, not a crash. |
| The lowest clock never falls. | A task that joins starts at the lowest clock or above. One that is added after all have retired is born retired. |
| A task's clocks never fall. | `AlignTask` overwrites them, but only for a task that has not yet run, and so has zeros. |
| While a job publishes, every task is retired and every shard has a part. | No task is added from the export on. `ReopenJob` clears the parts and the mark together. |
| A backup that enters the in-sync set had caught up. | Only a new configuration clears that mark, and the master adds a joiner only in the epoch of the report. |
| A new primary has a new term. | The term is the epoch of the change, so this also holds if a shard changes its primary twice between two saves. |

The master compares each state with the one that it loaded, and counts unaccounted splits only as a difference. So an oddity in a stored state is mostly carried along.
To try that, a77cfe63 ran four jobs with a range of workers, two of `count` and two of `deep`. Each lost a server and a worker, had a machine drained, and was killed within 2 s. The new release finished all four with every row, and no log showed a broken invariant.
