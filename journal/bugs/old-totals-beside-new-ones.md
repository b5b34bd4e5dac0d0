# Last night's totals were trained again beside tonight's

**Found by** a model acting as an independent tester. A night had a row for each page, and 30% of the last night's rows as well. It was published.

**Cause.** [Recurring totals](recurring-totals-partly-repeated.md) were compared only by the keys that come once in each night.

**Fix.** Keys that come twice tonight are compared too, and agree if either row does. Two new rows have at most twice the chance of one, so their kappa may be twice the usual limit. Where the usual kappa is over 0.3, as under fixed trials, this finds nothing.

**Cost.** Not measured.

**Test.** `tests/bugs/trained-once/old-totals-beside-new-ones.py`, which failed before.

**Later fix.** Such a series is now refused until it [gives `--id`](../row-ids.md), which makes a repeat certain.
