# A test of days, connectors and scorers

A model acted as an independent tester of bb927ef7, with generated logs whose truth was known. It ran the unchanged programs. Figures are predicted over true clicks, from one or two runs.

## Finds

Each has a script of that name in `tests/bugs/days`, with a control that passes.

| Script | Seen | In 0.4.0 |
| --- | --- | --- |
| `jobs-of-hours-never-learn-the-day` | With three jobs a day, `lr` scores the middle of the day at 0.77. | Too |
| `date-of-article-takes-weekdays` | Saturday scores 1.22 or 0.78, by an article's age. | Too |
| `backfill-takes-level-back` | 0.80 after a night that was trained a week late. | Too |
| `late-rows-unsettle-weekdays-name` | Days score 0.90 to 1.05, and 0.73 to 1.15 on other rows. | Too |
| `campaigns-taken-for-days` | Two campaigns score 1.24 and 0.90. | No: it came with fffeaf70, by reading |

## What held

- Series of `lr` scored each weekday within 5% with 5 or 8% of late rows, in reverse order, in jobs of two days, with Friday to Sunday in one job, and after catch-up jobs of seven and ten days. Jobs of three days were within 7%. `deep` was within 5% on dates alone and with Friday to Sunday in one job.
- `deep` without hours took a steady night's level, and followed a drift and a fall, plain or gzipped.
- A reversed `libsvm` night with repeated indices was known as trained when the series changed to `fm`.
- `count` read each of a million rows once from files, nginx and a mock S3, in ten packings of text and under names with `+ % # ? &`. So it did for Parquet from Polars and pyarrow, with delta encodings. `predict` gave the bits that Python gave a Polars frame.
- 33 kinds of column were written by pandas, Polars and DuckDB as CSV and Parquet, and scored from each file and from frames. Each got its learnt score or a refusal, with two exceptions in which pandas loses the information: it writes an array's floats with eight digits, and reads `NA` as missing.

Not tried: faults during these jobs, and penalties on alike columns or huge weighted rows beyond reading their commits.
