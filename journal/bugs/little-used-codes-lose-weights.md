# A little-used column of codes lost its weights when it got its type

- **Found by:** A model acting as an independent tester.
- **How it showed:** Few rows had `007`, `0042` or `120` for four nights. After a night with many other codes, `007` fell from 0.76 to 0.16.
- **Cause:** A column without a type [kept its zeros](../leading-zeros.md), and began to drop them once it had one.
- **Fix:** Such a column follows the same rule as any other. Once it has had a padded number, it keeps that rule and its width from night to night.
- **Cost:** The few rows of such a column may settle that `01` and `001` are one value.
- **Test:** `tests/bugs/spelling/little-used-codes-lose-weights.py`.
