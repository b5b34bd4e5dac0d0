# A quiet weekend at the start of a job was never learnt

**Found by** a model acting as a tester. After three weekly jobs from Saturday to Friday, Saturday scored 1.58.

**Cause.** A job's thin first days were always taken for late rows.

**Fix.** Late rows belong to a date that another job has trained, or that came before the series. So a thin, whole and ordinary first day now counts if it follows another job's days, and no other job has more of its date. Saturday scores 1.03.

**Test.** `tests/bugs/levels/quiet-weekend-at-start-of-job-is-never-learnt.py`, and a case in `table_fit_test.cc`.

**Cost.** None. A series' very first days stay out: a quiet Sunday before a first Monday has the same rows as the late ones of `first-job-of-dates-learns-late-rows`.
