# A workload on which rare ids matter

## The problem

The tail of `generate ads` has almost nothing to learn, so every saving on rare ids looks free on it. In a trial, thinning their gradients changed its loss by 0.03% at most. On logs of returning users, from a NumPy script, the same thinning cost 0.7%.
That trial changed values and not frames, on 20 million rows, with steps of 4,096 rows and spans of four. Single runs differed by up to 0.25%.

| Gradients of ids that occur once in a span | Replies | Runs | Change of the loss |
| --- | --- | --: | --: |
| Unchanged | 4 bits | 2 | 0.0% |
| 4 bits, rounded at random | 4 bits | 3 | -0.1% |
| Signs and a scale, if the linear part is under 0.25 | 4 bits | 4 | 0.0% |
| Signs and a scale for all | 4 bits | 3 | +0.1% |
| 2 bits, rounded at random | 4 bits | 3 | +0.4% |
| Thinned at 0.1; at 0.25 | 4 bits | 2 each | +0.2%; +0.7% |

## The generator

`nightjar generate users` has that script's law, but other draws, so their losses cannot be compared. A user has 40 rows on average, with log-normal activity, an effect of deviation 0.9 in the log odds, and four tastes that meet the ad's topic. Ads and sites follow Zipf's law.

- The script kept tables of users. The generator hashes a user's effects and draws the visitor from one normal value, so any number of users takes no memory.
- `--keep-negatives 0.1` writes a tenth of the rows without a click, with a weight of 10. That is the usual source of weights, and it lifts those rows' gradients over a threshold such as 0.25.
- The script scored against the planted chances, to lower the noise. `bench/rare_ids.py` scores every build on the same four million held-out rows with `nightjar eval`, which users can repeat.

`generate ads`, `clicks` and `ratings` wrote the same bytes as release 0.5.0, on 33,000 rows each.

## The release's losses

Release 0.5.0 (a77cfe63) with default settings, on 20 million rows of seed 1, five runs each. The machine had 32 Xeon cores and was saturated by other work, which may have changed how late the gradients were.

| `bench/rare_ids.py` | Mean held-out loss | Range | Standard error | The planted model's |
| --- | --: | --- | --: | --: |
| Plain: 4% clicks, 40 visits | **0.154718** | 0.154526-0.154871 | 0.048% | 0.13862 |
| `--weights` | **0.148672** | 0.148375-0.148941 | 0.081% | 0.13891 |
| `--rare-clicks`: 1% clicks, 100 visits | **0.052377** | 0.052339-0.052437 | 0.032% | 0.04772 |

Predicted clicks were within 0.6% of the true ones in every run. Two means of five differ by chance by 0.05 to 0.11%, so five runs show a cost of 0.3% but cannot settle one of 0.1%. Near that limit, use `--runs 20`.
The trial of thinning was not repeated on the generator's rows.

## How to judge a rounding

Run `bench/rare_ids.py --build OLD --build NEW` plainly, with `--weights`, and with `--rare-clicks`. Each mean of five runs must be within 0.1% of the old build's. Default steps depend on the cores, so compare builds on one machine.
