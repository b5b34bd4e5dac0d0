# What the cures after 0.5.0 cost, and why `deep` predicts 0.98 of the clicks

## The problem

1. The cures may cost a night at most 2% of its time and 0.1% of its loss. Do they?
2. On one generated night, every run of a77cfe63 (release 0.5.0) had `deep` predict 0.98 of the held-out clicks, where 3b752781 gave 0.99 to 1.00. Is that drift, or a fault of the level?

## Method

a77cfe63 ("before") and c9d7aa36 ("after") ran alternately on a quiet machine of 32 cores (AMD EPYC), three times each after a warm-up. Medians leave the warm-up out. CPU-seconds are `cpu_seconds` of `report.json`.

```sh
nightjar generate ads --seed 4411 --zstd --rows 40000000 --test-rows 2000000 --out night
nightjar train --model deep --format criteo --data night/train --out model --state state  # And without --model, for lr.
nightjar eval model --data ROWS --json
```

Each model scored the sets below. Calibration is predicted over actual clicks. The click rates were derived from `logloss` and `normalized_entropy`. "Chance" is one standard deviation of a set's count of clicks; all runs share that error, since they score the same rows.

| Set | Which rows | Millions | Click rate | Chance |
| --- | --- | --: | --: | --: |
| First | Training files 0 to 3, of 160 | 1 | 3.075% | 0.6% |
| Even | Every fourth training file | 10 | 2.991% | 0.2% |
| Last | Training files 156 to 159 | 1 | 3.100% | 0.6% |
| Fresh | Untrained rows from the whole night: every 400th file, from 200 on, of `--rows 6400000000 --files 64000` | 16 | 2.993% | 0.14% |
| End | Likewise, from the night's last 2.5% | 4 | 3.102% | 0.3% |
| Held out | `night/test` | 2 | 3.078% | 0.4% |
| More | Test files 8 to 71 of `--test-rows 18000000` | 16 | 3.079% | 0.14% |

## Time and loss

| Run | `deep`: seconds | CPU-seconds | Held-out loss | `lr`: seconds | CPU-seconds | Held-out loss |
| --- | --: | --: | --: | --: | --: | --: |
| Before, warm-up | 51.42 | 611.7 | 0.122857 | 3.71 | 56.8 | 0.127909 |
| Before, 1 | 50.49 | 599.1 | 0.122861 | 4.02 | 60.8 | 0.127915 |
| Before, 2 | 49.40 | 583.4 | 0.122889 | 3.52 | 54.0 | 0.127904 |
| Before, 3 | 48.32 | 585.5 | 0.122892 | 3.59 | 55.3 | 0.127912 |
| After, warm-up | 48.82 | 597.8 | 0.122869 | 3.79 | 57.5 | 0.127909 |
| After, 1 | 52.30 | 621.6 | 0.122875 | 3.75 | 57.6 | 0.127925 |
| After, 2 | 48.38 | 587.4 | 0.122852 | 3.60 | 55.2 | 0.127904 |
| After, 3 | 49.59 | 591.5 | 0.122869 | 3.97 | 58.5 | 0.127913 |
| **Change of the median** | +0.4% | +1.0% | -0.02% | +4.5% | +4.2% | 0.00% |

`lr`'s medians were over the limit, but inside the release's own range. So a second comparison, on another such machine, trained `lr` eight times in each run.

| Run | Seconds of each job | Mean | Mean CPU-seconds |
| --- | --- | --: | --: |
| Before, warm-up | 4.57, 3.83, 3.87, 3.93, 3.99, 3.97, 3.87, 3.95 | 4.00 | 58.9 |
| Before, 1 | 3.40, 3.42, 3.39, 3.42, 3.49, 3.56, 3.44, 3.36 | 3.44 | 52.4 |
| Before, 2 | 3.60, 3.53, 3.56, 3.62, 3.66, 3.71, 3.67, 3.53 | 3.61 | 54.6 |
| Before, 3 | 3.95, 3.81, 3.71, 3.68, 3.69, 3.75, 3.65, 3.57 | 3.73 | 56.3 |
| After, warm-up | 3.97, 4.05, 4.13, 3.87, 3.94, 3.66, 3.55, 3.52 | 3.84 | 56.9 |
| After, 1 | 3.39, 3.46, 3.53, 3.54, 3.48, 3.48, 3.57, 3.61 | 3.51 | 53.1 |
| After, 2 | 3.73, 3.66, 3.95, 3.79, 3.83, 3.79, 3.79, 4.00 | 3.82 | 57.1 |
| After, 3 | 3.65, 3.72, 3.66, 3.74, 3.59, 3.58, 3.64, 3.70 | 3.66 | 55.4 |
| **Change of the median** | | +1.4% | +1.4% |
| **Change of the mean** | | +2.0% | +1.4% |

**The loss is within its limit for both models, and so is `deep`'s median time. `lr`'s time is near the limit, and these runs cannot say on which side.** Neighbouring runs differed by -2.1% to +3.6% for `deep`, and by -1.8% to +5.7% for `lr` in the second comparison. The same program varied by 8% there.

## The level

**How the generator's rate moves.** `generate ads` has one planted model with a fixed bias, and no daily cycle or trend. The rate moves because ids are replaced: a campaign lives from a quarter of a night to 32 nights, and each new id has a new effect. Pages also burst for up to half an hour. Training files are in order of time, and all test rows are drawn at the night's last instant (`src/data/generate/log_files.cc`). With this seed, the quarters of Fresh click at 3.022, 2.981, 2.914 and 3.056%, and the test rows click 2.9% more than the whole night.

| Calibration of `deep` | First | Even | Last | Fresh | End | Held out | More |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before, warm-up | 1.0135 | 0.9912 | 0.9864 | 0.9909 | 0.9868 | 0.9856 | 0.9851 |
| Before, 1 | 1.0218 | 0.9905 | 0.9850 | 0.9903 | 0.9855 | 0.9846 | 0.9840 |
| Before, 2 | 1.0185 | 0.9900 | 0.9852 | 0.9897 | 0.9856 | 0.9847 | 0.9840 |
| Before, 3 | 1.0175 | 0.9913 | 0.9862 | 0.9910 | 0.9866 | 0.9857 | 0.9851 |
| After, warm-up | 1.0243 | 0.9937 | 0.9882 | 0.9936 | 0.9885 | 0.9875 | 0.9869 |
| After, 1 | 1.0232 | 0.9942 | 0.9876 | 0.9941 | 0.9880 | 0.9874 | 0.9867 |
| After, 2 | 1.0209 | 0.9931 | 0.9882 | 0.9927 | 0.9884 | 0.9873 | 0.9868 |
| After, 3 | 1.0216 | 0.9937 | 0.9879 | 0.9934 | 0.9884 | 0.9868 | 0.9863 |

| Calibration of `lr` | First | Even | Last | Fresh | End | Held out | More |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before, warm-up | 1.0287 | 0.9987 | 0.9902 | 1.0015 | 0.9943 | 0.9914 | 0.9917 |
| Before, 1 | 1.0264 | 0.9992 | 0.9873 | 1.0018 | 0.9915 | 0.9874 | 0.9876 |
| Before, 2 | 1.0302 | 0.9984 | 0.9874 | 1.0014 | 0.9917 | 0.9879 | 0.9880 |
| Before, 3 | 1.0289 | 0.9990 | 0.9876 | 1.0017 | 0.9919 | 0.9885 | 0.9887 |
| After, warm-up | 1.0283 | 0.9988 | 0.9901 | 1.0018 | 0.9942 | 0.9909 | 0.9911 |
| After, 1 | 1.0276 | 0.9988 | 0.9912 | 1.0018 | 0.9953 | 0.9926 | 0.9928 |
| After, 2 | 1.0254 | 0.9998 | 0.9930 | 1.0024 | 0.9973 | 0.9941 | 0.9944 |
| After, 3 | 1.0280 | 0.9986 | 0.9878 | 1.0013 | 0.9921 | 0.9868 | 0.9871 |

**It is both drift and a small error of the level.** It is not chance in the held-out clicks, since eight times as many rows give the same figure.

- **Drift explains 0.6 to 0.7 points.** That is how far `deep` falls from Fresh to More, in both commits. `lr` is right on the whole night, and falls by 0.8 to 1.4 points.
- **The level explains 1.0 point before, and 0.7 after.** The level aims at the whole night's click rate, so Even and Fresh should score 1.000. `deep` misses that by three to seven times their chance, where `lr` is within 0.25%. Trained and untrained rows agree, so the model's memory of its rows does not show in this figure.

The error of the level costs almost no loss. A level that is off by a share e adds about rate × e² / 2. For 1.5% that is 0.003% of the loss, so it cannot explain the 0.05% by which a77cfe63 was reported to lose more than 3b752781.

## The 0.7% is the sample's chance

[The level sample's rows follow from their ids and `--seed`](level.md), so all runs above shared one draw. We trained 19 more nights of 2 million rows, which have a sample of the same 65,536 rows, under `--level night`. Each figure is predicted over counted clicks on all trained rows, so the labels' chance is no part of it.

| Nights | Figures |
| --- | --- |
| Seed 4411, with eight values of `--seed` | 0.9947, 0.9967, 0.9969, 0.9995, 1.0000, 1.0005, 1.0006, 1.0077 |
| Five other seeds | 0.9930, 0.9963, 0.9977, 0.9993, 1.0003 |
| Every other file of six nights of 4 million rows | 0.9883, 0.9922, 0.9976, 1.0002, 1.0012, 1.0031 |

Their mean is 0.998, with a standard error of 0.001, and one night deviates by 0.4%. That is what a sample of this size should give, and 0.7% is under two such deviations. The last six models also scored the files that they had not seen. Their mean prediction there was 0.07% below that of the trained files, from -0.24% to +0.15%, so new rows are not scored lower. A bias, if there is one, is under 0.4%.

Without `--level night`, such a job follows its later parts, and so does not aim at the whole night's rate: seed 4411 then gave 1.006 to 1.019, and five others 0.989 to 1.011. We left the sample as it is, since an error of 0.4% costs 0.0002% of the loss.

## What stays unknown

- **Why 3b752781 did better.** It was not run here. It kept the level of the last rows, which suits test rows from the night's last instant, and 875d9545 gave steady nights the whole night's level. That fits the figures, but it is an inference, and the 0.05% of loss is unexplained.
- **The cost on other nights.** These rows have no time, ids or parent. Dated logs, `--id`, warm starts, several epochs, `fm`, `mf` and clusters were not timed, and several cures do their work only there.

## All cures together, at 272eae73

Both commits were built on one idle machine of 32 cores (AMD EPYC), and run in turn, three times each. The input is two nights of `generate ads --seed 7741 --rows 10000000`, each trained with `--init` and default options. The small jobs have 200,000 such rows, and 100,000 of `generate ratings`. The table has the median seconds, and the range.

| Command | 2f8793e8 | 272eae73 |
| --- | --: | --: |
| `lr`, first night | 2.04 (1.92-2.88) | 2.00 (1.85-2.25) |
| `lr`, second night | 4.21 (3.83-5.58) | 3.91 (3.69-4.37) |
| `deep`, first night | 10.56 (10.06-22.92) | 10.59 (9.91-11.01) |
| `deep`, second night | 12.15 (11.53-13.45) | 11.48 (10.89-11.93) |
| `predict` of a million rows, `lr` | 0.38 (0.36-0.39) | 0.36 (0.36-0.42) |
| The same, `deep` | 0.59 (0.49-0.59) | 0.53 (0.52-0.55) |
| A small `lr` job | 1.32 (1.27-1.39) | 1.22 (1.11-1.24) |
| A small `mf` job | 1.00 (0.96-1.07) | 0.94 (0.93-1.02) |

No cost shows, but three runs cannot resolve 2%. The old commit's first run also came first on the machine, with no warm-up. The held-out loss was 0.12052 for `lr` and 0.11585 to 0.11587 for `deep`, on both commits.

This does not time a catch-up under `--only-new`, pruning, `forget`, `serve`, or a job on agents.
