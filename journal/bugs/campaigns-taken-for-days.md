# Campaigns were taken for days

**Found by** a model acting as an independent tester, at bb927ef7.

**How it showed.** Logs without a date had campaign A on the first night, B on the second and A on the third. The fourth had A beside a new one, and the model scored them at 1.24 and 0.90 of their clicks. Release 0.4.0 gave 1.05 and 1.02.

**Cause.** Once a value had come back, `PlanDays` took the column for the day's name, and kept gradients from all its values. A new value has no day level either.

**Fix.** Several values of a column that is no date count as days only if they come in runs, as dates already had to. They are not held if one of them is new. The script now gives 1.05 and 1.02.

**Cost.** A catch-up job whose days have only names, and whose rows are shuffled across days, learns those days by gradients, as in 0.4.0. A holiday in it can so come back.

**Test.** `tests/bugs/days/campaigns-taken-for-days.py`, which fails without the fix.
