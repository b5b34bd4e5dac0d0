# A night whose second label was all zeros was published

**Found by** a model acting as an independent tester.

**How it showed.** A PyTorch module predicted clicks and conversions. One night the join of conversions failed. The model was published, and predicted almost none.

**Cause.** The ledger counts only the first label, and the gate judged only that.

**Fix.** The gate reads its sample again for the further labels, and records for each night the share of rows in which each is neither 0 nor empty. `one-class` and `click-rate` judge that share as they do the first label's. A share suits amounts too.

Exact counts in the ledger would see smaller falls, but belong with outputs that have a loss and a level of their own. Until then, `calibration` and `worse` judge only the first output.

A label that is too rare for the sample is refused on the first night that records it. Once that is accepted, later nights pass.

**Test.** `tests/bugs/modules/dead-second-label-published.py`, which failed without the fix.
