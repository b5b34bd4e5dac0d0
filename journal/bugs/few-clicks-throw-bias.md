# With few clicks the bias ran off

**Found by** a model acting as an independent tester. Ten clicks in 20,000 rows left it at minus thousands, and the night was refused.

**Cause.** The bias averaged over fewer rows than lie between two clicks. It sank until a click met no curvature, and was then thrown far off.

**Fix.** It averages over the rows of at least four expected clicks.

**Cost.** None.

**Tests.** `tests/bugs/learning/few-clicks-throw-bias.py`.
