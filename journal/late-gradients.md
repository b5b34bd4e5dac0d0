# Late gradients of frequent ids

## The problem

Speed on a cluster is rows in flight over the length of a trip, and a trip on [real machines](deep-night.md) would not go below 200 ms. So a large job had to get by with fewer trips.
With a third of them, an eighth of the night lost 0.14% (0.10973 against 0.10958). We took that for too few updates of the network. **That guess was wrong.**

## What went wrong

120 million rows of `generate ads --seed 79`, 12 one-thread workers on one machine, 373 round trips, one run each. Six times the trips gave **0.11583**.

| Change | Held-out loss |
| --- | --: |
| None, twice | 0.11607, 0.11677 |
| The network's rate: 0.002, 0.007 | 0.11611, 0.12054 |
| Shampoo's ridge: 0.001, 0.0001 | 0.11683, 0.11685 |
| Momentum extrapolated by one window, by two | 0.11734, 0.11867 |
| Embeddings fade over the whole job | 0.11915 |
| Their β is 0.5, not 1.3 | 0.11944 |
| Their rate is 0.06, 0.03, not 0.15 | 0.11590, 0.11592 |
| Their rate rises over 5% of the rows | 0.11602 |

Like runs differed by 0.6%, and a harmless change cost 3%, so training was unstable. Only smaller steps of the embeddings cured it.
Each push is an AdaGrad step of its own, and a dozen that are under way together all correct the same error. We did not look at what that did to the network.

## The rule

A lower rate would also slow rare ids, and would have to fall further with every larger cluster. Instead each row is damped by its own curvature in the rows that its gradient has not seen.
Under a log likelihood, squared gradients add up to the curvature, and AdaGrad has that sum already. So the divisor gains the sum times rows in flight over rows so far. It needs no new state or bytes.

| Times that term | 0 | 1/4 | **1** | 4 | 16 |
| --- | --: | --: | --: | --: | --: |
| Loss | 0.11607, 0.11677 | 0.11596 | **0.11589** | 0.11592 | 0.11597 |

The best factor is the one that the reasoning gives, so the rule has no constant. With a factor of 4, the network's rate of 0.007 gave 0.11618, and the small ridge 0.11591.

At 186 trips the damped job gave 0.11602 and 0.11607. Eleven other settings of rates, ridge, momentum and extrapolation lay between 0.11600 and 0.11611, so none was taken. Four windows in flight at a rate of 0.002 gave 0.11629.

The eighth with a third of the trips then gave 0.10959. Trips now grow as the ninth root of the rows, not the cube root: 440 at 120 million rows, 580 at 1.5 billion and 730 at 12 billion.
The eighth's data served to choose that.

Since the whole night then kept its loss at 305 trips, they no longer grow at all. At 300, on a busy machine, seeds that nothing was tuned to gave 0.11490 and 0.11494 for 20 million rows (before: 0.11489 to 0.11491; the reference: 0.11500), and 0.12062 for 100 million (0.12059; 0.12071).
[150 trips were tried, and lost too much](deep-night.md#the-second-night).

A PyTorch module's loss may be of any kind and scale, so its tables are not damped, and it keeps the cube root.
