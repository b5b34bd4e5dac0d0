# Half of a night's recurring totals were trained twice

**Found by** a model acting as an independent tester. Each night had a row for each page. Half of the third night's rows were the second's, shuffled, and it was published.

**Cause.** [Each changed row excused three equal ones](few-new-ratings-hide-repeated-ones.md) or more, whatever was usual for the series.

**Fix.** Where two nights share most keys, Cohen's kappa of their outcomes is compared with its median over the last 7 pairs of neighbouring nights. An excess of 0.2 and five standard errors is a repeat. The stored samples of keys suffice.

The plain share of equal rows would rise on quiet days. Kappa barely does. These are its ranges in a NumPy simulation of 10,000 pages, over 8 days with 0.1 to 2 times the usual traffic. No real logs were tried.

| Trials of a page | 1% clicks | 20% clicks |
| --- | --: | --: |
| Poisson, with Zipf or log-normal levels | 0.00 to 0.15 | 0.00 to 0.08 |
| The same every night | 0.90 to 0.91 | 0.35 to 0.36 |

A second night has no earlier pair, so 0.15 counts as usual.

That finds a quarter of a night. Rows with clicks are equal less often, so their share is compared too, and may be 1.5 times the usual, and 0.1 more. In a like simulation of 11 nights, it was at most 0.07 under Poisson traffic, or 0.13 with one trial a page. Under fixed trials it was 0.00 to 0.31, and one series' highest and lowest differed by up to 0.2. The share among the rarest eighth of outcomes was tried too, but reached 0.43 under Poisson traffic.

**What stayed open.** A repeat of under about an eighth of a night is within the drift, and under fixed trials one of about a third. With one or two trials a page, a twentieth raises the share of equal rows from about 25% to 29%, as slightly steadier traffic would. The rows have nothing else to tell them by. A column with the date has.

**Cost.** A series with fixed trials looks like a repeat on its second night, and needs `--accept overlap` once.

**Test.** `tests/bugs/trained-once/recurring-totals-partly-repeated.py`, and `RecurringTotalsTest`. Beside that script, `sixth-of-recurring-totals-repeated.py` failed without the second measure, and `few-recurring-totals-repeated.py` failed until then.

**Later fix.** Such a series is now refused until it [gives `--id`](../row-ids.md), which makes a repeat certain.
