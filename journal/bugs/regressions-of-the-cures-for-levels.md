# Seven bugs that the cures for levels brought

**Found by** a tester (a model) that was asked to break commit 535e1042. Release 2f8793e8 has none of them. Ratios are predicted over true clicks, with fixed seeds.

| Script | How it showed | Cause | Fix | After |
| --- | --- | --- | --- | --- |
| `levels/quiet-weekend-with-opening-hours-sinks-weekdays` | Monday got 0.54 to 0.72. | A quiet day counted as stray rows unless it had 20 hours, and this service is open for 14. | A day is whole if it has five sixths of the hours of the job's longest day, and at least 8. | 0.97 to 1.04 |
| `levels/quiet-weekend-at-start-of-job-is-never-learnt` | Saturday got 1.58. | A quiet day was spared only after the job's fullest day. | [Mended later.](quiet-weekend-at-start-of-job-is-never-learnt.md) Without that condition it got 1.07, but `first-job-of-dates-learns-late-rows` and `first-job-learns-name-of-late-rows` failed: late rows look like a quiet first day. | |
| `levels/label-of-a-session-defeats-level-latest` | The last rows got 1.51. | Runs of a further label were taken for sorted input, which was then mixed. | `--level latest` states that the order is that of time, so a further label no longer overrules it. | 1.04 |
| `gate/one-accepted-night-excuses-nights-without-conversions` | A second night without conversions was published. | Any recent night could excuse a mean of 0. | A night with a mean of 0 is no longer compared with. | Refused |
| A weighted series' first night after the upgrade | It passed with 80% of its conversions empty. | Older records have no weighted share, and were skipped. | They are scaled by tonight's ratio of the weighted to the unweighted share. | Refused |
| `levels/one-heavy-row-erases-hours-and-weekends` | Saturday's evening got 1.46. | All cells share one dispersion, and one row inflates it. | [Mended later.](one-heavy-row-erases-hours-and-weekends.md) | |
| `levels/sampled-history-freezes-level-of-full-nights` | 0.82, three nights after a rise. | The same. | The same. | |

`weights/upgraded-weighted-series-misses-late-labels` tests the upgrade, on a stored model of the older program.

Without `--level latest`, a label that a session's rows share still gets the input mixed. A test of longer runs was considered, but files that are each sorted look much the same in the survey's sample.

**Why the last two stayed at first.** Undoing the dispersion would bring back worse: 1.83 after five large orders, and 0.75 under plain weights. Averaging it by information instead of by weight does not help, by calculation: 14 sampled days and 3 whole ones still give about 82. The next try is to split it. The part that comes from weights belongs to each cell, and only the part that comes from amounts must be shared.
