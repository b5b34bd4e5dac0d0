# Samples from true places

The sampler moved a place to the head of its archive or row group where that was cheaper, and spaced its places evenly, in step with equal files. Types, cuts, weekdays, hours, the initial bias and the estimate of rows all trusted it.
`tests/bugs/samples/packing-changes-the-model.py` trains the same rows in six packings. At 5fde0656, quartiles of a sorted number were up to 55% off.

## The sample

| Option | Verdict |
| --- | --- |
| A pass of its own for the survey | It doubles the cost for one large archive, and leaves the parent's sample and the order's at the heads. Not built. |
| Index every archive | One machine would read the whole of a large night. It is done only if the archives must be mixed and each is sorted. |
| **Index up to 32 in the survey, and hand those indexes to the plan** | Other samples keep to those archives. The states wait in `$TMPDIR`, since the job has no folder yet. `LookIntoUniformArchives` and `TypicalRatings` could go. |

**Costs.** One or a few archives are read once before training, as before. Of a dozen or more, up to 32 now are too, and so are those of `--eval`, and those of a command that only attaches or resumes. That was not timed: [a pass](restart-points.md#the-cost-as-built) takes about 2 s of one core for a gigabyte of text.

A first version fetched 145 times the size of a remote Parquet file of one row group, against 15 times before, since each place fetched all that preceded it. With the pages peeked at and kept, it was 18 times, in 6,200 requests against 1,100.

**Left.** A place more than 64 MiB of text beyond a restart point or a remote row group's start still moves back to it, or 256 MiB for the survey. That concerns very large row groups, and [some samples](bugs/long-zstd-window-hides-later-rows.md) of `zstd --long`. The gate's samples prefer many files to true places.

## Very many archives

On real machines that pass made planning the deep night take about 45 s, where it had taken 3.7. It pulled 32 archives of 47 MB, and all held-out ones, through one link.

| Option | Verdict |
| --- | --- |
| Take the heads if there are very many files | Heads of files that are each sorted by a number or by label mislead, however many there are. |
| Let the workers check during training | The types and cuts are needed before the first step. |
| Compare the text at the head and deep inside | Every real log has a timestamp that ascends, although no feature follows it. |
| **Survey by heads, and then read one archive whole under that schema** | If its labels are the same at up to 33 places, its features as common as in the heads, and its rows as many as estimated, the heads were typical. Otherwise the survey starts again, as before. |

With 24,000 archives of 22 MB and four held-out ones on one nginx, planning fetched over 1,101 MB, and fetches 171 MB. The old figure is of a plan that was then refused for its size, so it lacks the gate's samples.
Our first test asked whether any frequent feature differed between the places. It fell back for two of four inputs of `generate ads`, whose campaigns come and go within a file. So only a bias of the heads counts now, if it concerns 5% of the rows. One of 20 such inputs still falls back, which costs only time.
Planning 40 local archives of 10 million rows took 5.2 to 5.5 CPU-seconds, and takes 1.6 to 1.7 (three alternating runs).
An input whose archives are sorted pays for one more archive. If only some of the archives are sorted, the one that is read may not show it, and the sample is then as in release 0.5.0.

## The order of a history

The check also failed on its plain file. A week of 400,000 rows in order, without any weekly pattern, gave `lr` weekdays of 0.62 to 1.20 and hours of 0.80 to 1.18. A step holds a few neighbouring hours, and the bias takes its level. A log for each host has the same fault. So our guess that seven rounds of the day suffice was wrong.

`PlanBlurred` keeps the last rows in order, and lets earlier segments come early. These are single runs, or three, on weeks of 700,000 rows with 50 campaigns that drift by the hour. The loss is that of the next day, against 5fde0656.

| Variant | Result |
| --- | --- |
| Ages times 1 to 3, and the last sixteenth in order | Hours and days within 8%. But `deep` lost 1.3%. |
| For `deep`, a sixth in order | It lost 0.3 to 0.9%. |
| For `deep`, a quarter | It lost -0.1 to 0.1% with a daily cycle, and 0.05 to 0.5% without one. `lr` gained up to 3.5%, and lost at most 0.2%. But a tester, a model, found `fm` 5% worse on a drifting week: it took the drift for the weekdays' tastes. |
| Mixing three days wholly for `deep` | It lost 1.2% after a sudden shift. |
| As the third, but at most a day early | Hours and days within 9%, but `fm` was still 1.3 to 2.6% worse. |
| **The same, but a dated history only for `lr`** | `fm` and `deep` are blurred only where fewer than three weekdays follow file order. The losses under drift were not measured again. |

Since then, `fm` and `deep` [mix each day of a dated history by itself](bugs/week-in-order-teaches-wrong-hours.md). [One day in order](bugs/one-ordered-day-misses-hours.md) is blurred too.
