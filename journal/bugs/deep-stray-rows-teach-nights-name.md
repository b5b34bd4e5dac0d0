# Stray rows taught `deep` the night's name

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** Twenty late rows of yesterday make `deep` miscalibrated on all of tomorrow's rows. The night has hours, and three columns that name
the night, such as an export's id. Its first 20 rows of 180,000 still have yesterday's values there. Default settings, no fault, exit 0. Tomorrow's
rows have new values in those columns, and are otherwise like tonight's. They score up to 14% off. Without the 20 rows they are within 1%.

**Cause.** src/learn/models/deep/deep_batch.cc, DeepBatch::FindConstantFeatures. One row with another value, or an empty one, ends the hold on a
column for good. Tonight's value then takes a share of the level, which an unseen value lacks. The final calibration cannot see that.

**Fix.** `deep` holds each value that the job's record gives to 95% of the rows. The worker's own test stays for the types that the record lacks:
hours, numbers, crosses and empty values.

**Cost.** None measured.

**Test.** `tests/bugs/days/deep-stray-rows-teach-nights-name.py`, which fails without the fix.
