# An empty partition is refused unless somebody says that it may be empty

## The problem

A region without traffic and a share that is not mounted leave the same empty `region=north` folder. Release 0.5.0 told them apart by what the partition had held on earlier nights. That took 291 lines, with calendars for weekly and monthly gaps, a rule for stray days, `/etc/fstab` for a series' first night, and about 30 bytes of history for each partition.

Eleven scripts in `tests/bugs` had each forced one more rule, and three were still open: two published a night without a region's rows, and one refused a sound night. No history settles the question. After any sequence of nights, tonight's empty folder may be either of the two.

## The decision

An empty folder is refused unless one of three parties who know the answer has given it.

| Who | How |
| --- | --- |
| The writer | `_SUCCESS` in the folder, or empty numbered parts. An unmounted share cannot show either. |
| The user | `--may-be-empty PATTERN`. The refusal prints the line for the job file. |
| The clock | The folder's hour is not over, and no folder of that hour or a later one has files. |

The history no longer lists partitions, and `gate/partitions.cc` is gone. The check that replaces it has about 90 lines and no state.

## Which clock

Some writers make all of a day's `hour=` folders at midnight, and a job at 05:30 must not need an option for them. These options were compared by reasoning, against the case that matters most: yesterday's `hour=23` is empty because its writer is stuck.

| An hour is yet to come if | Yesterday's empty `hour=23` | Other cost |
| --- | --- | --- |
| It is later than every folder that has files | Passes, and its rows are lost | |
| The newest file's time says so | Passes whenever the folder was just copied | S3 listings here carry an ETag and no time. |
| It is not over in some time zone | Passes until noon, so for every nightly job | |
| It is over neither in UTC nor locally | Refused | Folders in American local time are refused for up to eight hours that have not come. |
| **It is not over in the machine's time zone** | Refused | A machine west of the folders' zone passes the hours between the two. `TZ` corrects that. |

The first was our first plan, because it needs no clock and passes the existing scripts unchanged. It would have given up a refusal that 0.5.0 made. It remains as a second condition, so that `region=north` is still refused beside `region=east` of the same hour, and a slow clock cannot excuse a gap.

## What it costs

A table whose partitions are often empty, and whose writer leaves no marker, needs one line in its job file. Under that line, an unmounted share in the same place goes unnoticed, which is the user's stated choice.

`first-night-lacks-unlisted-share` and `quiet-days-hide-unmounted-partition` now hold, as does `early-job-refused-for-hour-to-come`. Four scripts that demanded the guess got the option, and two got `_SUCCESS` on their quiet days. Two scripts about hours to come had dates in January 2027, and now take theirs from the clock. The script for `/etc/fstab` went, since its folder is refused with or without that file.

## The finer rules

The manual states the rules that a user needs. These complete them.

**Wildcards.** Each choice in braces must match something, so `logs/{mon,tue}` is refused if `logs/tue` is missing.
