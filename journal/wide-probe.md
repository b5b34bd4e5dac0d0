# The probe of wide rows

## The problem

The [level table](level-table.md) compares the days of different jobs by the mean score of its probe. Whatever a job learns about the probe's own rows, beyond what it learns about the average row, passes for a change of the level. That error falls with the root of the rows. The probe had 48 KiB, so with a vector of 1,536 numbers it was [a single row](bugs/wide-vector-throws-levels.md).

The room is limited. Each output has its own table, all travel in the job's record, and the store takes 1.4 MB.

## The choice

- A vector's number takes one byte instead of twelve. The byte is on a scale of the column's own mean and deviation, so a latitude keeps its detail, and packing a row again changes nothing.
- If 48 KiB hold under 128 rows, the probe gets up to 256, as far as the store has room. Rows of up to 47 plain columns have the same probe as before.
- A probe that is far too small or too large is resized. The change of its level is measured like that of any replacement.

Three options were judged only on paper. Made-up vectors need no room, but lack the correlations that a network responds to. Scoring tonight's rows with the parent model needs no probe, and is [what the probe replaced](level-table.md). One probe for all outputs, kept outside the record, would also cure the longest rows, and is the next thing to try.

## Figures

Each figure is the worst day's predicted over true clicks after Sunday's job, in `wide-vector-throws-levels-of-deep`. The script's own seed is 0.

| Probe | Seed 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| One row | 1.34 | | | |
| 128 rows | 1.08 to 1.09 | 0.95 | 1.04 | 1.06 |
| 256 rows | 1.09 to 1.10 | 0.97 | | 1.05 |
| 512 rows, with vectors of 8 numbers | 1.02 | 0.97 | 1.04 | 1.03 |

We expected 256 rows to mend seed 0, and they did not. They are all distinct, and twelve servers, which allow a larger level sample, gave 1.08. The 128 are among the 256, so it may be one unlucky draw, on a first night that learns much about each ad. That was not proved.

## Limits

- A table that an earlier release wrote opens, and its probe grows in the next job. But that job and the earlier ones were compared by the old rows, so their errors stay until those days leave the table. With a first night from 2f8793e8, the script still gave 1.27.
- List items still take twelve bytes. With 1,600 of them and six outputs, the probe is still one row, and one output was at 0.87 in a run before this change.
- A job that replaced most of a probe with 1,700 numbers a row passed, and its report took 1.2 MB.
