# A bot passed among many small sites

**Found by** a model acting as a tester. Among 110 columns and 150 sites that all click alike, a new site with 7% of the rows and seven times the clicks was published.

**Cause.** A new slice must lie fivefold outside the range that its column has shown. A wide night lists other small sites each time, so few are pooled over nights, and one night's luck doubled the range.

**Fix.** A slice that could be chance keeps only the share of its lift that the column's whole spread shows to be real (`RangeOfLifts` in `src/gate/slices.cc`). That is near 0 where the values click alike, and near 1 where they differ.

Ignoring such slices altogether is simpler, but refuses more sound nights. We copied the rules into NumPy, and drew 30 or 150 sites and a new, ordinary one with 7% of the rows, 1,500 times for each row. The table gives the percentage refused on a second night:

| Rows | The sites' deviation in log odds | Before | Ignoring them | Shrinking them (chosen) |
| --: | --: | --: | --: | --: |
| 2,000 | 0.7 | 0 | 0.6 | 0.1 |
| 2,000 | 1.2 | 0.1 | 4.5 | 0.5 |
| 16,000 | 0.7 | 0.1 | 1.9 | 0.2 |
| 16,000 | 1.2 | 2.7 | 9.4 | 2.9 |

**Cost.** The table's difference. After seven nights, or at a deviation of 0.35, there was none. Where sites really differ, luck still widens the range somewhat.

**Test.** `tests/bugs/gate/bot-passes-among-small-sites.py`, which fails without the fix.
