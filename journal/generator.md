# A generator for the deep model

## The problem

`generate clicks` plants a nearly linear model, whose only interactions are the pairs that `fm` is built for. Its `--tail` draws evenly from four billion values, so those ids never recur.
It can show neither what a network gains, nor whether admission and expiry work. The deep night needs about a billion ids that occur five times in 12 billion rows, and 140 million in 1.5 billion.
Tests and published figures rest on the bytes of `clicks`, so the new kind is a subcommand, `generate ads` (c91cef6e). The two share only the code that draws labels and writes rows.

## The design

Everything is a hash of the seed, an id and the time, with no table of ids and no state between rows. So any machine can write any file of any night.

| Part | How |
| --- | --- |
| Correlated columns | A tree. A user has a country, a page has a site, and a campaign has ad groups and creatives. A column follows its parent in 25 to 100% of the rows. Numbers depend on a category and on a draw that they share. |
| Turnover | A rank passes to a new id once in a lifetime, at a moment of its own. Long-tailed ids live 4 to 16 nights, and campaigns from a quarter of a night to 32. A new campaign brings new ids in three columns at once. |
| Bursts | In a third of a night's 24 periods, one new page suddenly takes up to 40% of the rows, and fades. |
| Linear effects | Each id has one, of deviation 0.12, or 0.3 for a campaign. A number has a slope and a bump over its logarithm. |
| Interactions | Six hidden traits, each the sum of two small categories and a number. They act alone, in pairs, and in two products of three. |
| Nights | Night n covers the time from n − 1 to n. The traits' scales and the bias are fitted on the same 31 nights, whichever is written. |

The planted model reads only what a row's text shows, so its loss is a floor that a learner could approach.
A trait also acts alone so that a network finds it early; a bare product of three gives almost no gradient at first. That was reasoned, and not measured.

## The tail

Eight times the rows must give seven times the recurring ids, which only Zipf's law with an exponent near 1 does.
`PowerLaw` interpolates between 256 quantiles and cannot take that exponent. Instead, a column picks one of B octaves evenly, and then one of octave k's 2^k ranks.
In N rows such a rank occurs a Poisson number of times, with mean N / (B 2^k). Summed over the octaves, about N / (4 B ln 2) ids occur five times, until the ranks run out.
Seven columns of 27 to 29 octaves meet both figures. `RecurringIds` in `ad_traffic_test.cc` has the exact sum, with turnover.

| Rows | Ids that occur five times, calculated | Counted | Ids in the count | All distinct ids |
| --: | --: | --: | --- | --: |
| 4 million | 357,400 | 357,100 | All | 11 million |
| 1.5 billion | 134.1 million | 133.7 million | One in 256, by hash | 1.06 billion |
| 12 billion | 1,007 million | 1,005 million | One in 512 | 2.29 billion |

The counts drew every row of the seven columns, but wrote no text. Other columns add 0.2 to 0.3 million.

| Rows in a step | 4,096 | 32,768 | 262,144 |
| --- | --: | --: | --: |
| Distinct categorical ids a row | 7.69 | 5.65 | 4.15 |

The numbers' buckets, at two an octave, add 0.06 at 4,096 rows.

## Is it worth learning from?

Held-out log loss on 500,000 rows, one run each. `lr` and `fm` are those of b86985e, with default settings.
The network is sequential PyTorch: one pass, an exact 16-wide embedding for each id, and layers of 256 and 128.

| Rows | Options | `lr` | `fm` | Network | Planted | Network below `fm` | Below `lr` |
| --: | --- | --: | --: | --: | --: | --: | --: |
| 4 million | Defaults: 3% clicks | 0.12539 | 0.12317 | 0.12117 | 0.11787 | 1.6% | 3.4% |
| 12 million | `--seed 2` | 0.13014 | 0.12789 | 0.12509 | 0.12274 | 2.2% | 3.9% |
| 4 million | `--seed 3 --night 5 --click-rate 0.1` | 0.28858 | 0.28290 | 0.27573 | 0.26907 | 2.5% | 4.5% |
| 4 million | `--seed 3 --night 5 --click-rate 0.005` | 0.02944 | 0.02922 | 0.02914 | 0.02788 | 0.3% | 1.0% |

At 0.5%, 4 million rows hold only 20,000 clicks, and the network gains little. On the first line, `--model deep` at c91cef6e had 0.12115. The generator was fixed before that run.

Only the weight of the products of three was tried at two values, on other rows of seed 1. With 0.8 the network was 1.8% below `fm` and 3.7% below `lr`.
With 1.3 it was 4.9% and 7.4% below, which is more than public benchmarks show on real logs. So it is 0.8.

Over a week of each of three seeds, a night's click rate was within 10% of `--click-rate`, at both 0.5% and 10%.

## Speed

Rows drawn and formatted in memory, at `-O3` on a busy Xeon with AVX-512, three runs in turn of 10 million rows. Both kinds have 262 to 263 bytes a row.

| | Million rows a CPU-second |
| --- | --- |
| `clicks` at b86985e | 2.19 to 2.29 |
| `clicks`, with the shared writer | 2.22 to 2.27 |
| `ads` | 2.76 to 2.95 |

We expected `ads` to be the slower one. It probably wins because a rank needs only shifts, where `PowerLaw` looks up a table.

## Wrong turns, and what it lacks

- The first test of the three-way term split three numbers at their medians. Its contrast was 0.12, with noise of 0.03. Comparing their outer thirds, on more rows, gives 0.33, and 0.00 with the term removed.
- The first test of the click rate drew all seven nights from one stream, so they had the same lucky rows. The command gives each night its own.
- Effects do not drift: only ids change. Held-out rows all come from the night's last instant, at which no page bursts.
- An id has 32 bits, so a long-tailed one returns after 32 to 512 nights.

## What each command writes

| Command | What it writes |
| --- | --- |
| `generate clicks` | Criteo-layout rows from a nearly linear model. |
| `generate ads` | Criteo-layout rows for the deep model. They have [interactions and a long tail of ids](generator.md). `--night 2` follows night 1 of the same `--seed`. |
| `generate funnel` | Clicks, conversions and their value, for [several outputs](../docs/several-outputs.md). `--truth` adds the planted means. |
| `generate users` | CSV in which much of the signal lies in rare ids, as with returning users. Train it with `--format csv --label click`. |
| `generate ratings` | Ratings, for `--format ratings`. |
