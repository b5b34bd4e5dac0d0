# Small nights of `mf` spoilt a history of high rank

**Found by** a model that tested the fixes. After a history of 60,000 noisy ratings at rank 64, 20 nights of 1,500 took the RMSE from 0.826 to 0.834. It used to fall to 0.820.

**Cause.** [Young factors get more gradient](mf-small-nights-never-grow-factors.md), and a factor was young below a fixed mean square. A high rank spreads the same tastes over more factors, so they stayed young for good, and fitted each night's noise.

**Fix.** Above rank 8, at which it was fitted, that threshold falls in proportion to the rank. The nights now end at 0.8215.

**Cost.** None was measured. The month of small nights ends 9.0% above one job at rank 8, as before. At rank 32 it ends 7.6% above, and 13.8% without any gain for young factors. These are single runs.

**What remains.** On this data, ranks of 16 to 256 still end 0.002 to 0.003 above 99f2ece. On MovieLens they end slightly below it.

**Test.** `tests/bugs/learning/mf-small-nights-spoil-high-rank.py`, which fails without the fix.
