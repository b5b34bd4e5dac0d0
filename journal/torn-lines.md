# Lines that have lost their weight

**The problem.** Under `--weight` or `--trials`, with `--max-damaged` raised, a torn line counted as one click. One line hid 40,000 of 54,000 clicks, and [sixty hid 240,000 of 250,000](bugs/torn-totals-hide-clicks.md). Both nights were published.

**Why no estimate works.** `1,ad7` is the same text whether its weight was 10 or 40,000. `--max-damaged` counts lines, so it bounds no clicks.

| Option | Result |
| --- | --- |
| Read the weight from a neighbouring field | Ids and timestamps were taken for weights, and [refused sound nights](bugs/torn-id-counts-as-weight.md). |
| Object if more torn lines show a click than chance explains | It was the rule until now. It missed one heavy line, and every line under `--trials`. |
| Refuse any such line, unless the user bounds it | Chosen. The three open scripts pass, and the statistics are gone. |

**The rule.** A line has lost its weight if it has the wrong number of fields, or if its weight is unreadable and its label is not plainly 0. The second case, a tear just after the last comma, was found while writing the first, and holds for a null in Parquet too. An unreadable number of trials beside a readable count loses no information about clicks, so that count is charged as it stands.

Such a line refuses the night as `lost-clicks`. With `--max-weight W` each is charged W clicks, and together they may hold `--max-damaged` of all clicks.

**Every misshapen line is charged, whatever its label seems to be,** because any field may have slid into the label's place. The price is that the bound is loose. If 0.2% of the lines are torn at random, and 5% of the trials are clicks, their charge is 8% of the clicks at twice the mean weight. Such a series must accept `lost-clicks` in its job file, which states that the tears are random.

**Held-out lines** still count as at least one click. They change no model.

**Tests.** `tests/bugs/damaged-lines`. Five scripts that demanded a pass now give `--max-weight`, and the two with random tears give `--accept lost-clicks`.
