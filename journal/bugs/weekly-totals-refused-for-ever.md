# Totals under a weekly plan were refused every night

**Found by** a model acting as an independent tester. Each page's trials followed a weekly plan. From the eighth night on, each was taken for a repeat of the one a week before.

**Cause.** [The usual agreement](recurring-totals-partly-repeated.md) came from neighbouring nights alone, though tonight is compared with all.

**Fix.** It is now the median of each recent night's agreement with its closest earlier one, or of those at the same distance. Where that is well above the neighbours', each earlier night may be matched as closely as it has been before.

**Cost.** Such a series needs `--accept overlap` on its eighth night, and on more of that week's if its weekdays differ much. In such a series, a night whose repeat was accepted can be repeated as far again.

**Test.** `tests/bugs/trained-once/weekly-totals-refused-for-ever.py`, which failed before, and `RecurringTotalsTest`.

**Later fix.** Such a series is now refused until it [gives `--id`](../row-ids.md), which makes a repeat certain.
