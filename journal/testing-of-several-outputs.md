# Testing several outputs as a user

A second reader followed [the guide's page](../docs/several-outputs.md) on logs from a generator of its own: 100,000 rows a night, 12% clicks, about 2,000 conversions, and log-normal values. Ratios below are predicted totals over planted ones. A night's values have about 3% of noise, and each case ran once.

## What held

| Case | Result |
| --- | --- |
| A week as CSV, and as Parquet | Each night: clicks 0.985 to 1.009, conversions 0.974 to 1.023, values 0.949 to 1.036. |
| `predict`, `serve`, Python, ONNX, on both models and both formats | Equal within 1.1e-6. `eval` equals the scores computed from `predict`. |
| Conversions all 0 or all empty; values all empty | Refused, with the cause. |
| A third of the values empty; labels as `NULL`, `True`, `-1`/`1`, `1,234.00` or `12,50`; weights; sorted rows; three epochs | 1.03 to 1.07 for values, where the plain night has 1.04. |
| One value of 1e12 | Values 1.10 on a first night, and 1.05 on the eighth. |
| A negative amount, or `inf` | One is a damaged line. Negatives in a fifth of the conversions are refused. |
| An unknown `given` | Refused, with the labels that it may name. |
| An amount as the only label, under each loss | 0.98, with a correlation of 0.98. |
| Values that grow by 20% a night | With noise the fourth night rose by 30%, and `click-rate` refused it and the rest. With `--accept click-rate`, values stay at 0.91 to 1.01 while they triple. |
| `replay` of three nights | Within 0.003 of the first run's ratios. |
| All servers wiped, and a continuation from a save point | Each output's count of rows is exact, and the ratios are 0.99, 0.98 and 1.03. |
| `leak` on 300 rows, sorted rows, 18 sparse columns that favour clicks, and the samples of Avazu, Criteo, a9a and MovieLens | No refusal. |

## Three wrong answers with exit code 0, now fixed

- **Conversions without a click taught the value.** `conversion` ignored such rows, but `value` took them, since its own condition held. With 1% of the other rows converting at 500, values came out at 3.0 and the product of the outputs at 3.1. Conditions now chain, which is the only reading under which that product is an impression's worth.
- **A click's cost or time passed `leak`,** because it marks every click. That exception was meant for a made-up log whose label is a function of one column. It now covers only columns of under six values, so a copy of the label under another name still passes.
- **A label named `keys` or `rows` gave an ONNX file that no runtime loads.** The export is now refused.

## Placeholders and cut amounts

- **Many absurd amounts on a first night.** With 999999999 in 0.8% of the conversions, values came out at 2.1. With 1.7%, the range follows the placeholder, and they came out at 276,000. The first of these was refused as a later night. A first night cannot tell them from a real tail by size alone, though it could notice that they are all equal.
- **Cut amounts are not counted.** Nothing says how many lay beyond the range. With five orders of one advertiser at 100 times their usual value, `eval` gave a calibration of 0.985 where the uncut amounts give 0.971.

Cut training amounts get a warning and no refusal, since one absurd amount can hold nearly all of the sum and must not stop a night.

### Held-out amounts

| Option | Verdict |
| --- | --- |
| A warning from the held-out sample | Not built. Five large orders are what a sample misses. |
| All scores on the uncut amounts | Not built. One absurd held-out amount would then fail the gate's check of the deviance, and stop a sound night. |
| **The mean and the calibration in full, the deviance cut, and a count beside them** | Chosen. Rows carry each amount's excess over its range, so the sums are exact. |

A first label of amounts is now parsed twice for that. A job of clicks is not affected.

### What stands apart

The first rule refused an amount that repeats at over 100 times the 99th percentile of the smaller ones. So 9999 passed in 0.8% of orders whose 99th percentile is 205, and made their mean 3.4 times too high.

| Option | Verdict |
| --- | --- |
| A list of usual placeholders, such as all nines | Not built. It is a guess, and 99.99 is a usual price. |
| One lower threshold | Not built. At 2 it refuses a yearly plan of 99.99 beside a monthly one of 9.99, and at 20 it passes 999. |
| **A threshold of 2 where the neighbours do not repeat, and of 20 where they do** | Chosen. Five equal amounts in a tail that is otherwise continuous are no chance. The factor of 2 lets a cap pass, which lies right at the end of the others. |

The check now runs on every night, since a placeholder inside the range that moves the mean by under 30% passed the gate. The series keeps the amounts that the user has accepted. The thresholds were reasoned, and not tuned on real logs.

What remains is two worlds with one log. In one, a shop sells a product at 99 among orders of 5 to 200. In the other, it writes 99 where the amount is unknown. The rows, their labels and their order can be the same bytes in both, so no program can tell them apart, and to refuse both would refuse every shop with a popular product. The same holds for a price list whose dearest entry is under 20 times the next.

The C library and PyTorch modules were not tried here. [A later trial](testing-of-a-ranker-and-its-hours.md) has modules, a second reading of this argument, and the shops that these thresholds refused.
