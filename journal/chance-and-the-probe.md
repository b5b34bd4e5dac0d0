# Chance under weights, and a probe that can be trusted

Testers broke the [level table](level-table.md) in two places: its one figure for chance, and the probe by which it compares jobs. All ratios are predicted over true clicks.

## The dispersion has two parts

All cells shared one dispersion, since jobs with large orders must not count for less. But weights are known for each row, so their part can belong to the cell.

| A cell's allowance for weights | Verdict |
| --- | --- |
| Its own squared misses | Not built. A cell with a heavy click would count for less than one with a heavy unclicked row, so the level would sink. |
| Its squared weights over its weights | Not enough. A night that keeps one unclicked row in 100 would get 100, where the truth is 1 + 100 times its click rate. |
| **That, at least the job's median, times one factor that makes the job's squared misses add up** | Chosen. |

Each line below is three series of ten nights of `lr`, with a weekend and a daily cycle. The figures are the mean and the root mean square of the next day's error, and the root mean square over stretches of three hours, all in logarithms.

| Weights | One dispersion | Two parts |
| --- | --- | --- |
| Pareto, up to 1,000 | -0.006, 0.147, 0.211 | -0.025, 0.102, 0.135 |
| Unclicked rows weigh 100 | -0.004, 0.023, 0.033 | The same |
| The same, in nights of 600 rows | -0.056, 0.191, 0.217 | -0.050, 0.188, 0.212 |
| Clicks weigh 10 | -0.005, 0.012, 0.018 | The same |

The first version forgot that a row of an amount counts as many trials, and brought back `few-large-orders-pass-for-a-lasting-change` at 1.84. `--level latest` had no allowance for weights at all, and now has the same.

## A probe of few rows

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Cut the lists | `deep` divides a list's sum by the root of its length. A cut list would either miss what all items learn together, or have far more noise than a real one. |
| One probe for all outputs | It would hold about ten rows of 1,600 items. |
| Keep the probe outside the job's record | It would be exact, but needs a new file that pruning and `forget` must know. |
| **Take tonight's rows to be like the last job's, and let a probe of n rows correct that by n / 64** | The probe's noise is then never above that of 64 rows. Larger probes are untouched. |

## Columns that come and go

The tester proposed to give the probe's old rows the new list of some of tonight's. That needs room for both, and still leaves lists without tags. Instead the probe begins anew, which is the case above with n = 0. It also covers a probe that `forget` has emptied, which used to begin anew with no link at all.

## Entries that tell the day

An item or a number *tells* a column of the table if that column explains nine tenths of its variance among the probe's distinct rows. When the probe gives its rows a weekday, they get those entries from rows that had that weekday.

That left one day at 0.92 or 0.93. The oldest rows leave the probe first, so after a week it had no row of its first day. A probe with entries now spares the newest twelve rows of each weekday.

**A number that only grows.** In a young series each weekday is one date, so the days since launch seemed to tell the weekday. That took a first Monday from 1.03 to 1.37. Such a number is now left alone if it has risen or fallen on five days running, which gives 1.05. We first demanded only two days. A sine then counted on some nights and not on others, and a series that began on a Thursday was 13% off. With five, that series is right on the days that it has had. But the growing number is then swapped on its first Sunday, which gives 1.33 where it gave 1.21. A weekday's number from 0 to 6 has the same rows as the days since launch in a first week from Monday, and is up to 12% off in the second.

**Left.** A plain column of numbers is not swapped, so the hour of the week put `lr` at 1.27. An item that only some of Saturday's rows have is not found. Nor would a module's Unix time be, once the probe spans two weeks, so a module with `Numbers` is [still refused the table](module-levels.md#raw-numbers-were-taken-out).

## Cost

Three weighted nights of 150,000 rows, with a time and a list, were trained three times by each program in turn. The machine was too busy for the times to show 2%.

| Model | Next day's loss, before | After | CPU-seconds, before | After |
| --- | --- | --- | --- | --- |
| `lr` | 0.19863 to 0.19864 | 0.19863 | 5.9 to 6.1 | 5.6 to 6.0 |
| `deep` | 0.19842 to 0.19844 | 0.19844 to 0.19848 | 8.1 to 9.8 | 8.9 to 9.4 |

Four series that no script has kept every day within 4%: one of weight 100 that 2f8793e8 began, one whose list came and went in jobs of 300 rows, one of `deep` that lost its list on a first Saturday, and one whose list told the weekday in jobs of four hours.
