# A last file of late clicks passed for divergence

**Found by** a model acting as an independent tester. A sound custom model was refused, because its night of 2 million rows ended with a file of 8,000 clicks. Release 3b752781 publishes it.

**Cause.** [The late loss](late-divergence-in-large-steps-published.md) follows three large steps, and the gate took a coin's toss for the hardest rows. But a rare click costs far more than that under any sound model.

**Fix.** The ledger also follows the last steps' mean label. The gate allows twice what a constant prediction would lose on those rows. Where they are like the night's others, nothing changes.

**Cost.** One division for each step on each replica. Not timed.

**Test.** `tests/bugs/modules/late-clicks-pass-for-divergence.py` fails without the fix.
