# Rows of thousands of columns

2,000 binary columns gave calibration 0.83, and 20,000 columns of 10 values a loss of 1.39, where a
constant has 0.507. All figures are from `replay` with 4 workers, one run each, on 100,000 and 20,000
rows from `bench/awkward_inputs.py`.

| Log loss, calibration | 2,000 binary | 20,000 categorical |
| --- | --- | --- |
| 0.1.0, whose rate stopped falling at 400 features | 0.4444, 0.83 | 1.389, 1.42 |
| The rate follows the width all the way | 0.4535, 0.65 | 0.669, 1.94 |
| And a tenth of the weights' share of the click rate | 0.4431, 0.79 | 0.572, 0.85 |
| No share, and beta 500 or 5,000 | 0.4407, 0.84 | 0.5075, 0.89 |
| The same, with a fifth of the bias's horizon | 0.4424, 0.80 | 0.5075, 0.90 |
| Instead, the bias undoes the weights' drift | 0.4401, 0.97 | 0.5068, 0.92 |
| Instead, no grouping by chance | 0.4370, 0.98 | |
| Both, and beta 316 or 10,000 (bd69ffe) | 0.4368, 1.00 | 0.5048, 1.01 |

We first blamed the rate, and then a random walk of the mean margin. The main cause in binary columns
was neither. A column with 2% ones is all zeros in a fifth of the steps, which passed for input
grouped by that column, and so kept its uncentred gradient. Hundreds of columns then corrected the click
rate at once. The clue was an AUC that fell from 0.597 to 0.582 when only the bias had changed. A column
now groups the input if it has been constant at two values, or is constant far beyond chance.

The walk is real too. Over 1, 2, 3 and 16 workers, the binary case's calibration was 0.967 to 0.994
without the correction and 0.991 to 1.016 with it; the categorical case's 0.91 to 0.98, and 0.93 to 1.02.
The lowest are from 16 workers, for whom 20,000 rows are only 78 windows. The correction compares a step's
weights with an earlier step's, which adds a tenth to the CPU time at 500 columns. So it starts at 200
features in a row. At 150 columns the old rule was as good (0.976 to 1.003, against 0.999 to 1.019), and at
500 it was worse (1.013 to 1.078, against 1.006 to 1.034).
