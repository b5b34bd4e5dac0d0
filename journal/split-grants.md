# Granting splits

## The problem

Two wishes conflict. To ride out a 10 s master outage, a task must hold over 10 s of work. For all tasks
to end together, it should hold almost none, because a grant cannot be taken back: the worker may have
begun it. The margin is thin. One of 16 workers at a quarter speed costs 4.7% with perfect sharing, and
the target is 5%.

## Options

Measured with the real master and idealized workers (`master_test`, the `Grants` tests): 16 workers, one
at a quarter speed. The figure is the time to the end, over the time with perfect sharing.

| Rule | 5 s job | 20 s | 80 s | 100 s, long splits | In a 10 s outage |
| --- | --- | --- | --- | --- | --- |
| Two splits at a time, on demand | 1.001 | 1.001 | 1.001 | 1.001 | Idle for 9.8 s |
| Always 15 s ahead | 1.020 | 1.020 | 1.001 | 1.068 | Not run |
| Shrinking portions, no slow start | 3.052 | 1.001 | 1.001 | 1.001 | Not run |
| Shrinking portions, no rule for the last split | 1.029 | 1.030 | 1.010 | 1.029 | Not run |
| **All three** | 1.001 | 1.001 | 1.001 | 1.001 | Never idle |

- **Shrinking portions.** A task holds its share of 15 s, or of about 90% of the time left if that is less.
- **Slow start.** It holds at most eight splits for each that it has finished lately. Before any pace is
  known, an equal share is four times too much for the slow worker.
- **The last split.** A slow task that would finish one more split after everyone else is closed instead.

Each split goes to the task that will reach it soonest. Dealing in turn would give a slow task early
splits that it reads late, and logs are in time order.

On real processes the comparison gave nothing: on a machine at a load of 240 to 410, the same job took
48 s and 24 s without a slow worker, and 42 s and 20 s with one. Nobody was replaced.

## What went wrong

The first rule for the last split counted the split in hand as half done. A worker asks for more just as
it begins one, so the slow task took one too many, which cost 3%.

The repair used a cautious estimate of each task's pace, against a mean that was not cautious. Every task
could then look slow, all were closed, and **the model was published without the rest of the input**. The
simulator found it within minutes; the unit tests had tried only one slow task among many. Now the fastest
task is never closed, and a job with ungranted splits fails instead of publishing. A rule that exists for
speed had been trusted with correctness.
