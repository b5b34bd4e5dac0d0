# A bare promote refused a chain of candidates

- **Found by:** The journal, by reasoning.
- **How it showed:** A candidate that came from the current version by way of another was said to lose a night.
- **Cause:** Only its own parent was compared with the current version.
- **Fix:** The chain's first withheld version is judged instead.
- **Cost:** None.
- **Test:** `tests/bugs/versions/promote-refuses-chain.py`, which fails without the fix.
