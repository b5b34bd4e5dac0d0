# Sorted Parquet parts lost a number

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** A number is not learnt if each of a night's Parquet files is sorted by it. The night is 79 local files of 25,000 rows, each sorted
by `latitude`, as Spark's sortWithinPartitions and a table's sort order write them. Default settings, no fault, exit 0. Nearly all of the sample's
places fall on a file's first rows, so it holds only the smallest latitudes. The buckets are cut from those, and nearly every row lands in one. The
held-out loss is 3% above that of the same files as CSV, and 4% above unsorted ones. `train` also reports three times the night's click rate. Sorted
by a long-tailed count, that column is taken for a category. That cost `lr` 4.5%, and `deep` 9.5% on one file of 73 row groups.

**Cause.** src/data/input/plan/sampler.cc, PlacesInFile, with FileText::CheapOffsetNear, moves a place back to its row group's start if that is within
half the places' spacing. With over 64 row groups that is nearly every place. Types, cuts, the initial bias, the order and the gate's profile all come
from such samples.

**Fix.** `CheapOffsetNear` is gone, so a place keeps its offset in its row group. That alone left `lr` 22% off by quartiles of the number, since whole
row groups were read side by side, each from its lowest values. Row groups that `ArePartsSorted` finds sorted are now cut as finely as text.

**Cost.** Samples fetch more of remote row groups: see [true samples](../true-samples.md).

**Test.** `tests/bugs/samples/sorted-parquet-parts-lose-a-number.py`, which fails without the fix.
