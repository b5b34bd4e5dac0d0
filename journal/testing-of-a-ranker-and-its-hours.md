# Testing a ranker's week, and three weeks of nights and hours

A tester, which is a model and wrote none of this, worked from the README and the guide on logs from generators of its own. It read source only after a find. Ratios are predicted totals over planted ones. Each case ran once or twice.

## A week of clicks, conversions and values

A night had 80,000 rows of Parquet: 14% clicks, about 2,500 conversions, a time, two categories, a number and a vector of six floats. Two fifths of the ads sold at five list prices from 9.99 to 499, and the others had log-normal baskets. The first night's table started with `from`. The fourth night had other layers, and `--init-tables`.

| Case | Result |
| --- | --- |
| `deep`, seven nights | Clicks 0.989 to 1.011, conversions 0.955 to 1.010, values 0.964 to 0.999, and their product 0.956 to 0.997. The 0.955 is the first night's. |
| `serve`, Python and ONNX, against `predict` | Equal within 7e-7, for all three outputs. `eval`'s calibrations and deviance equal those computed with NumPy. |
| A PyTorch module, on the same nights | Its held-out scores are close to `deep`'s. `nt.serve` equals `nt.load` within 6e-8. Sunday's model gives 1.11, 0.90 and 0.94 on Monday, since a module has no level table and this one does not read the time. |
| Dead conversions | Refused by `one-class`, for both. |
| `--init-tables` | It refused the lender's last night. It took a new night under the same path, and the lender's held-out files. |
| The sixth night | **Refused for a placeholder, for both.** See below. After the cure, both ran the whole week without `--accept`. |

A job file that is copied for the new series still has its `from`, and such a table is not taken. The message says so, and now the manual does too.

### Ordinary shops were refused

The sixth night had 499 in 15 of 2,525 orders, which is the share that was planted for every night. By chance, 499 was then twice the 99th percentile of the smaller amounts, although the tail of baskets ran right through it. Of 16 further made-up shops, none with a placeholder, 8 were refused:

| Shop | Before | Now |
| --- | --- | --- |
| A trial for 0.99 and a plan for 59.99; or for 1 and 49 | Refused | A warning |
| 4.99 a month, or 149.99 for life | Refused | A warning |
| Books for 7 and 27, and a course for 997 | Refused | A warning |
| One product for 299 in 80% of the orders, and small baskets | Refused | A warning |
| Three phones in half of the orders, and small baskets | Refused | A warning |
| A console for 499 in 15% of the orders, and small baskets | Refused | Refused once |
| Baskets, and gift cards of 500 in 1% | Refused | Refused once |

The manual's own price list, 4.99 and 99.99, was refused too. With 9999 beside them, the message named only 99.99, and the `--accept` that it asked for would have taken both. An accepted price was also refused again when a sale or an exchange rate changed it.

| Option | Verdict |
| --- | --- |
| Keep the rule, since the cure is one option on one night | No. Selling plans is an ordinary business, and an ordinary night needs no option. |
| Only warn, always | No. 9999 among baskets would again give a wrong model with exit code 0. |
| A larger gap for all price lists | No. A trial and a yearly plan are 100 times apart, and so are 99.99 and 9999. |
| **Warn where most orders have one of a few prices, unless the amount is all nines or 200 times the others** | Chosen. It alone cures six shops. The nines are a guess, but they only keep refusals that there were before. |
| **An amount does not stand apart from a tail that has as many different amounts over half its size** | Chosen. It alone cures the sixth night. With 499 in 0.6% of the orders, and baskets with a deviation of 1.1 or 1.4 in their logarithm, none of 40 nights is refused. At 0.8, all 20 are, so that series is asked once, on its first night. |
| **An accepted price covers those within a factor of 1.5, and a refusal names the furthest amount** | Chosen. |

The price is that a placeholder such as 5000, among list prices of up to 99.99 or in most of the orders, now gets a warning and no refusal. The thresholds were reasoned, and not tuned on real logs.

### A second reading of the two worlds

[The argument](testing-of-several-outputs.md#what-stands-apart) holds for the log of one night: a product at 99 and a placeholder of 99 can be the same bytes, and their right answers differ. Two things should be added.

- It proves more than it says. 9999 can be a price too, and a real 299 in 80% of the orders has the same bytes as a placeholder. So no threshold separates the worlds, and each one only chooses which of them pays: with one option, or with a wrong mean.
- It covers a placeholder that was there from the first night. One that begins later differs from the earlier nights. But it has the same bytes as a product's launch, so that is two worlds again, and `click-rate` refuses both if the mean moves far.

Another tester found two more cases. 9999 in 93% of the orders passed, because the rule wanted a tenth of the amounts to be smaller. Now 100 smaller ones are enough, and that night is refused. And -1 in 30% of the rows passes under `squared`, where it lowered a mean of 33 to about 19. That is two worlds: a profit that is -1 whenever only a fee is paid has the same bytes, and `squared` is the loss for such numbers. `gamma` and `poisson` refuse it.

### Columns taken for vectors

Ids, addresses, coordinates and amounts with separators passed. Lists of always three decimal codes, such as `[12.3, 4.7, 21.1]` or `4.10|2.3|9.1`, were refused, and so was a time written as `2026 11 02 18.30`. The codes have the bytes of a vector, the refusal comes only for a new column, and it names the options. This was left as it is.

## Three weeks of `lr`

A day had up to 48,000 rows in `date=/hour=` folders by their arrival in UTC. Times had the offsets of three zones. 3% of the rows were hours late, and 0.2% up to six days. The click rate went from 7 to 14% within a day, and was higher at local weekends and on one holiday.

| Case | Result |
| --- | --- |
| Nights, then 24 hourly jobs, then nights | No option was needed. The next day's ratio was 0.97 to 1.03, except before the first Saturday (0.85) and the holiday (0.82), which nothing foretold. The day after the holiday had 0.997. |
| The same hours, before hourly jobs were held to their own rate | One quiet hour was refused. Now none is. |
| A night that was trained four days late | The ratio went from 1.029 to 1.028. |
| 22 jobs of 1 to 63 hours, cut at random, with `--only-new` | None was refused. On four days, the ratios are within 0.005 of one job's. |
| `dates` | It refused a night whose clock was a month ahead. It passed local times at UTC+14, a week in its first day's folder, and a column of future dates. The last three were first nights. |
| `leak` | It refused a conversion and a dwell time. It passed a rare flag with 20 times the odds, and a flag that every click and 60% of the other rows have. |
| `mf`, 12 nights of 5,000 ratings | RMSE 0.6178, and 0.6143 in one job, or 0.6144 with four workers. `forget`, `rollback` and `--keep-ratings no` ran after it, and the last left no copy. |

### Open: a busy hour that loses half its clicks

The hour's own rate only adds to what passes. So a noon with about 6.7% for 13.4% passed, since the quiet hours have about that rate. It was its day's only job, and the model then predicted 0.51 of the next day's clicks. The next night brought that to 1.05.

To demand the hour's own rate would refuse every hour of a day whose change the user has just accepted. A cure must therefore scale that rate by how the last job compared with its own hours. That was not built. A test in `test_only_new.py` is expected to fail.
