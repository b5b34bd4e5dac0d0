# Dated folders in most spellings gave their rows no day

**Found by** a model acting as a tester, twice: `dt=20240306`, and `date=2024-03-06` in a web server's index.

**How it showed.** A holiday that was trained late set the level, and an ordinary day scored 0.79 of its clicks.

**Cause.** `DayOfPath` took only `YYYY-MM-DD`, and read the URL with its escapes. The reader of `key=value` columns knew more forms, and decoded the URL.

**Fix.** It decodes the URL in the same way, and takes `20240306`, `2024/03/06`, `year=2024/month=3/day=6`, and a date with an hour. If a path has dates in several forms, the plainest wins. Without that, `shop=20200101` beside `dt=2024-03-06` would have cost a path the day that it had before.

**Cost.** The check `dates` now also sees those paths. A folder whose name is an id that reads as a date from 1990 to 2060 counts as one, as a dashed name always did.

**Tests.** `compact-date-in-path-is-no-date.py`, `web-folder-loses-its-date.py` and `same-logs-mean-the-same-everywhere.py`, in `tests/bugs/input-meaning`. Before the fix, five of the last one's seven names gave a level of 0.72.

**Narrowed at once.** A tester pointed out that a parent such as `runs/20240115/` would date every night alike. A bare `20240115` now counts only if no folder with a plain word for a name follows it. `timestamps_test.cc` has the forms.
