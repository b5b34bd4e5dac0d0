# A model refused to score the very long ids that it had learnt

- **Found by:** A model that was testing its own fix of typed values.
- **How it showed:** `predict` refused the training file, whose ids had 26 digits: "the model learnt it in plain digits".
- **Cause:** The check that a column of digits still has numbers read them as a numeric column does, which has a largest number.
- **Fix:** Digits of any length pass.
- **Cost:** None.
- **Test:** `tests/bugs/spelling/very-long-ids-cannot-be-scored.py`, which was refused.
