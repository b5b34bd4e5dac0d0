# How much delay a click model tolerates

Waiting for turns bounds the wall time, so the limit on rows in flight should be as high as quality allows. It had only been tested with 16 workers.

`replay --workers 800 --cores 867 --fresh-rows N --in-flight X --window Y`, where every push has the greatest delay. The figures are log loss above
`sequential --fresh-rows N --rates 0.08 --betas 10`, on a million held-out rows (four million for rare clicks). One run each; two runs with
slightly different steps differed by up to 0.02%.

| Rows | In flight | Windows | Viral value | Correlated columns | Plain | `--tail 0.1` | Drift | Click rate 0.5% |
| --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 30M | 1/16 | 320 | 0.33% | 13% | 0.11% | 0.07% | 0.05% | 0.09% |
| 30M | 1/32 | 160 | 0.57% | 0.64% | 0.06% | 0.03% | 0.00% | 0.06% |
| 30M | 1/32 | 320 | 0.27% | 1.1% | 0.07% | 0.04% | 0.01% | 0.07% |
| 30M | 1/64, the old default | 320 | 0.27% | 0.21% | 0.06% | 0.03% | 0.01% | 0.06% |
| 30M | 1/64 | 640 | 0.13% | 0.19% | | | | |
| 30M | **1/80, chosen** | **640** | 0.13% | 0.12% | | | | |
| 30M | 1/92, the full night's | 460 | 0.15% | 0.12% | | | | |
| 30M | 1/92 | 640 | 0.11% | 0.11% | | | | |
| 100M | 1/92 | 460 | 0.10% | 0.07% | | | | |

The two hard cases have different causes. Correlated columns all correct the same error, and ring once the delay passes about 1/64 of the job.
A viral value hardly minds the delay. It needs enough windows after it appears, since a weight moves less than the rate in each.
We had feared that shorter windows at one delay would make the columns ring more. At 1/32 they do, but not at 1/64.

Up to 64 workers keep 1/64 and 320 windows. The worst-case replay of 16 loses 0.23% and 0.16%, but real runs on 20M rows lost 0.08% and 0.11%,
presumably since their steps and delays are often below the limit. Sizes between 16 and 800 were not run.

The losses shrank from 30M to 100M rows, so 12 billion might bear 1/64, or 187 million rows. That is an extrapolation, and the cap stays at 130 million.
