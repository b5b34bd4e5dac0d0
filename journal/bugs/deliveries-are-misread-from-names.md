# Deliveries were misread from their names

**Found by** a model acting as a tester, in the first cure for growing folders. `data_04.csv` was taken for a part, so a bad hour hid among good ones. `us-east-1` was taken for a time, so one region was refused every hour.

**Cause.** A number's meaning was guessed from the word before it.

**Fix.** The trained files' names decide too. A place that has had a day's hours is the hour. A number after a word is no time if it only recurs.

**Test.** `tests/bugs/growing/bad-hour-hides-in-a-new-date.py`, `tests/bugs/growing/numbered-region-is-refused-every-hour.py`.

**Cost.** None.
