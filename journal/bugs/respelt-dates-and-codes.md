# Dates, codes and times in another spelling scored wrongly

**Found by** a model acting as a tester (dates), and from the list of documented limits (the rest).

**How it showed.** `03/14/2019` for a learnt `2019-03-14`, `010` for `10`, and `false` for `False` scored as unseen. So did any respelt value in a file of a few rows, and in `encode`. The time `20260314000155` was read as a Unix time in the year 2612.

**Fix.** A model notes the layouts of a category's dates. A date in any other layout is refused unless it has a weight. A value with other zeros, or another word for a boolean, is refused if only its learnt spelling has a weight. `encode`, and files of under 50 rows, get the same check. PyTorch modules had it already. A model begins these checks with its next night, so old ones score as they did.

Digits that are no plausible Unix time, but are a plausible date and time, are read as that. A number such as `20240131` no longer passes for 1970 in a declared column that had no such times. `2024091618` is both an hour and a Unix time in 2034, so a column that has never had Unix times refuses it. The price is that in 2034 such a column will refuse one Unix time in a hundred.

| Also considered for dates | Why not |
| --- | --- |
| Respell the date in every layout, and ask for each one's weight | In a hashed matrix, a dozen tries meet some weight by chance, and new dates are common. |
| Compare the shape of the digits | A sample of March would refuse October in `3/14/2019`. |

**Left.** A few respelt values in a large file score as unseen, since only its sample is judged. `encode` cannot check for a custom worker's model, whose keys only the worker knows. Both are in the known issues. A spelling such as `News` for `news` cannot be told from a new value: two sites may differ just so, and the bytes are the same.

**Tests.** `respelt-date-scores-as-unseen.py`, `respelt-value-is-refused-everywhere.py` (14 wrong verdicts before), `compact-time-is-read-as-unix-time.py`, and the times of `same-logs-mean-the-same-everywhere.py`.
