# A rebuild dropped an accepted hour

**Found by** a model acting as a tester, in the first cure for growing folders. The guide's second nightly line left out an odd hour that the live model had had by the user's consent.

**Cause.** The screening looked only at `--init`.

**Fix.** Deliveries that the model in `--out` has are not screened.

**Test.** `tests/bugs/growing/rebuild-drops-accepted-hour.py`.

**Cost.** Such a run reads one more list of inputs.
