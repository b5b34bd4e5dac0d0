# The beta of `lr` follows the rare values

## The problem

A weight moves by its gradient over `beta + sqrt(squares) / rate`, and beta was at least 10. On `generate users` that left `lr` 2% above a tuned sequential AdaGrad, since a user's first click moved that user by only 0.07.

## No constant will do

Held-out log loss, one run each. The lower five logs have a million rows with a user, an ad and a site. Their users' effects have the given deviation in log odds.

| Log | Beta 10 | 5 | 2 | 1 | Measured, as now |
| --- | --: | --: | --: | --: | --: |
| `generate users`, 2 million rows | 0.16061 | 0.15915 | 0.15766 | 0.15704 | 0.15742 |
| The same, 200,000 rows | 0.16104 | 0.15963 | 0.15830 | 0.15794 | 0.16027 |
| `generate funnel`, clicks | 0.21734 | 0.21716 | 0.21713 | 0.21732 | 0.21735 |
| Deviation 0 | 0.20960 | 0.20980 | 0.21052 | 0.21140 | 0.20962 |
| Deviation 0, and many clicks | 0.48522 | 0.48594 | 0.48766 | 0.48947 | 0.48522 |
| Deviation 0.3 | 0.21374 | 0.21373 | 0.21417 | 0.21489 | 0.21374 |
| Deviation 0.6 | 0.22687 | 0.22615 | 0.22564 | 0.22570 | 0.22574 |
| Deviation 1 | 0.21534 | 0.21323 | 0.21090 | 0.20970 | 0.20995 |

So a lower beta for rows of few columns, which the script had proposed, costs ids that say nothing up to 0.9%. The best beta is about one over the variance of the effects, as a Gaussian prior would have it.

## Options

| Option | Verdict |
| --- | --- |
| Workers adapt a gain for each column, by how well pulled weights predict new rows | Not built. It would suit any size of night. But the level sample replays each weight under one known rule, and the gain would differ by worker and by step. |
| A beta for each column, through the scales of [alike columns](alike-columns.md) | Not built. The scales enter the stored squares, so a later night could not change them freely. |
| **One beta, from pairs of sampled rows that share a rare value** | Chosen. |

The residuals of two such rows have a covariance that is in proportion to the variance of the effects. Beta is one over that estimate, less 2.5 standard errors, and at least 0.4 for each feature of a row. Warm starts inherit it, as they always did.

**A first version** took values of up to 32 sampled rows, and counted all pairs alike. The ads then outvoted the users: it found 0.42 for `generate users`, whose variance is 0.81, and took 80 ms. With at most 8 rows, and each row counting once, it finds 0.93 ± 0.11.

## What it costs

A first night with under 25 features and a column of rare values reads 2 MB more, and computes for 10 to 35 ms on a crowded machine, where those nights took 2 to 3 s. Other nights do neither.

## What stays open

Beta stays 10 with `--weight`, several epochs, lists or `libsvm`, where the estimate was not tried. It also stays 10 if the night is so large that a value which the sample shows twice has over 30 clicks, which is from about 40 million rows at 4% clicks. And it is not measured unless a twentieth of the survey's rows have a value that occurs once there, which misses a small night whose users all come five times. A series keeps its first night's beta. `tests/bugs/learning/weighted-lr-lags-on-returning-users.py` shows one of these cases.
