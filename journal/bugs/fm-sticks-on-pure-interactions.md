# `fm` can miss an interaction in a small night (open)

**Found by** [our own measurements](../interactions.md#the-first-factors). On the script's night, where no column predicts alone, 8 of 24 replayed seeds end at a loss of 0.55 to 0.57, and the others near 0.52.

**Cause.** A slow start. Factors that are noise have tiny gradients, which their beta of 3 turns into tiny steps. Once site and ad have grown, tags and ad grow slower still. It is not for good: with 120,000 rows, two epochs or `--rank 32`, none of 24 seeds ends above 0.54.

**Tried.** We guessed that a pair's weight falls to 0 while its factors are noise, and so stops their gradients. With 10 and 40 times the pair weights' beta, 8 and 15 of the 24 seeds ended above 0.54.
Twice the factors' rate left 5, and 0.3 to 4 times the pair weights' rate left 7 to 9. A lower beta for the factors cures it, but lets them learn noise on sound input. One replay each:

| Beta | Seeds above 0.54 | Loss on 400,000 generated ads | Criteo's sample | a9a |
| --- | --: | --: | --: | --: |
| 3, as it is | 8 | 0.12455 | 0.47056 | 0.32239 |
| 0.3 | 1 | +0.08% | +0.43% | +0.13% |
| 0.09 | 0 | +0.30% | +0.60% | +0.17% |

That is over the 0.1% that a fix may cost, so neither was kept.

**Test.** `tests/bugs/learning/fm-sticks-on-pure-interactions.py`, which is expected to fail.
