# Shampoo halved rare clicks

**Found by** a model acting as an independent tester. After nights of 600,000 rows with about 90 clicks, `deep` predicted 0.3 to 0.65 of them.

**Cause.** Each window's whitened gradient was scaled to the usual size. A window without a click then pushed the level down as hard as one with a click pushed it up, and the network settled at the median window. Custom workers and PyTorch modules had the same rule.

**Fix.** One factor scales many windows: the ratio of two fading sums of squares, before and after whitening.

| Share of the sums that a window keeps | Predicted over counted clicks, mean of four such nights | Loss on 1M rows of `generate clicks --interactions 1 --click-rate 0.04`, three seeds of `replay` | On 2M rows of `generate ads` |
| --- | --: | --- | --- |
| 0, as before | 0.52 | 0.14652, 0.14662, 0.14632 | 0.12182, 0.12189, 0.12180 |
| 0.9 | 0.85 | 0.14665, 0.14661, 0.14650 | |
| **0.98** | 0.86 | 0.14659, 0.14660, 0.14634 | 0.12177, 0.12183, 0.12181 |
| `--optimizer adam` | 0.92 | | |

**Cost.** 0.02% of loss on the first set, and a gain of 0.03% on the second. Seeds differ by more.

**`--level latest`.** Training still leaves such nights a tenth low, under Adam too. We believe that is because Adam and AdaGrad count a click's own gradient in the divisor of its step. That option skipped the final shift, and so published the error. It now follows the rule for rows without a time of day: the whole night's level, unless the last rows' differs beyond chance. Such a job now pays for a level sample, as the default does.

**Tests.** `Shampoo.GradientsThatCancelStillCancel`, and `tests/bugs/learning/shampoo-halves-rare-clicks.py`. The script also replays each night without the final shift, which would hide the rule.
