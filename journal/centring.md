# Centring, the bias, and defaults for real data

Centring a step on its own click rate is what lets hundreds of stale workers converge. It also throws
away whatever distinguishes the step as a whole. Each fault below was found with
`tests/reference/replay`, on data made to provoke it.

| Fault | Evidence | Change | After |
| --- | --- | --- | --- |
| The bias moved 1 / (2 (staleness + 1)) of its error in a window: slow at first, and noisy on small data. | Criteo sample: 0.4740, calibration 0.87. With 16 workers: 0.5150, 1.56. | A running average over the rows in flight, and later over a sixth of the rows so far, up to a million. | 0.4717 and 0.4708, with the rate unchanged. |
| With few clicks in a step, the exact shift is negative on average. Its prior then pushed every weight down while the bias chased them. | Calibration 0.93 at a click rate of 0.5%, in steps of 512. | The last Newton step is applied to the residuals as a straight line, whose mean is 0. | 0.995 in steps of 256, and 1.007 in steps of 64. |
| Files grouped by a strong column: its gradient was always 0. | 0.4541, against 0.4376 for the same rows mixed. | A value shared by a whole step, in a column that has shown others, gets the uncentred gradient. | 0.4377. |
| Ratings sorted by user: centring hid the users' biases. | MovieLens, 3 epochs: 0.895. | Factorization is not centred. Its mean comes from the sample. | 0.879 to 0.887. |

For grouped files we first passed the gradient only when it was beyond four deviations. That scored
0.4385, and left a dead zone which cost small steps 0.4%, so the threshold went.

Two long groups, one after the other, still score 0.46 to 0.48. By their labels they cannot be told
from drift, where order must be kept, so we left them (but see `calibration.md`). Input sorted by label is different enough to
detect, and the planner interleaves it.

## Rates

Samples' log loss, one worker, delay 1 (references: 0.4701, 0.4063, 0.3238):

| Rate, beta | Criteo | Avazu | a9a |
| --- | --: | --: | --: |
| 0.07, 5 | 0.4712 | 0.4090 | 0.3261 |
| 0.07, 10 | 0.4698 | 0.4101 | 0.3264 |
| 0.1, 5 | 0.4756 | 0.4085 | 0.3246 |
| 0.1, 15 | 0.4717 | 0.4105 | 0.3249 |
| 0.5 / √features, 10 (chosen; later centring) | 0.4688 | 0.4107 | 0.3242 |

The constants were chosen while looking at these test files. A second epoch helped Avazu (0.4123 to
0.4084) and hurt Criteo (0.4740 to 0.4752), so the default stays one. Sixteen workers on Avazu's 8,000
rows, at the greatest delay, score 0.418: 31 windows are too few.

For MovieLens the penalty decides: at 20 epochs, 0.02 gives 0.894 to 0.903, 0.1 gives 0.872, and 0.2
gives 0.878. On 20M generated ratings, 0.005 to 0.01 is best, and 0.04 costs 2%. The default is a curve
through those two sizes; no real set of millions of ratings has checked it. It gives 0.865.

## Epochs side by side

MovieLens scored 0.869 with 3 workers and 0.903 with 16. We suspected the delay and the penalty. The
cause was that one archive is one split, so ten epochs ran at once and counted as one. The planner now
cuts archives in that case: 0.863.

## Unscaled values

On 30 features with scales from 0.001 to 10,000 the defaults scored 3.07. The planted model scores
0.434, and sequential AdaGrad at its best rate 0.549. A worker cannot repair this, since AdaGrad ignores
a gradient's scale, and a rate for each key would add to the 8 bytes a weight. So the parser divides by
powers of two from the sample, which the model records: 0.444.
