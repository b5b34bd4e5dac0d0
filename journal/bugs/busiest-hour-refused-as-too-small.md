# The busiest hours were refused as too small

**Found by** a model acting as an independent tester.

**How it showed.** Hourly jobs followed a week of nights, and the first had `--accept volume,hours`. 16 of the next 23 were refused, the busiest among them.

**Cause.** Every job counted as a night. An hour that was near none of the last 14 jobs was held to their median, which was a night's. And after 14 hours the nights were forgotten, so a short night then passed.

**The difficulty.** One hour's rows are also what a night leaves whose export died after an hour. No sample tells these apart, and [guessing a schedule from the files' dates](late-export-loosens-volume.md) has passed bad nights. But the command does tell them apart: one names the hour's folder, and the other the day's.

**Fix.** A warm start is an *hourly job* if `--data` names its one hour. Once a series has had one, by name or by `--accept`, so is any job of up to three hours by its folders, names or time column. Nights and hourly jobs are remembered apart, 14 and 24 of them.

| The job | Is held to | Factor |
| --- | --- | --- |
| A night | The earlier nights | 1.7, or 3 in the first week |
| An hourly job whose hours are known from a night's clock, or from yesterday's job | The smallest of those | 3 |
| Any other hourly job | The median of the earlier jobs' rows for an hour | 12 |

The last factor is wide because the quietest hour of a day may have a tenth of the mean. It takes the median, since with the smallest [each short hour would make room for a shorter](hourly-volume-creeps-down.md).

**Weighed and not done.**

- Taking any list of hours in `--data` as deliberate. A shell expands `hour=*` to such a list, so a night with lost hours would pass.
- Deleting the rules that find hours in files' names. They are the only clock of logs without a time column, and `hours` would then pass half a night.

**Left.** A night that has only one hour's folder, and that a shell has expanded, is trained as that hour. Hourly jobs whose paths and rows have no hour are judged as nights.

**Test.** `tests/bugs/gate/busiest-hour-refused-as-too-small.py`, which failed without the fix.
