# The clicks on a torn line were estimated

**Found by** models acting as independent testers. Ten lines that were torn off before their weight, or two that lacked a field, hid 40,000 of 54,000 clicks, and the night was published. The same estimate [refused sound nights](one-torn-line-refuses-sorted-night.md).

**Cause.** `lost-clicks` tried each place at which a short line could lack a field, and capped the result by a figure from the sample. A weight that is gone cannot be known, so each mend of a miss made a false refusal, and the reverse.

**Fix.** With `--weight` or `--trials`, `--max-damaged` is 0 unless it is given. Whoever raises it accepts the loss, and a line of the wrong shape then counts one click at most. A line that has all its fields still counts its whole weight. The estimate, 207 lines and two stored fields, is gone.

**Cost.** Weighted logs with any damaged line need `max-damaged` in their job file. With it, short lines that the estimate did catch are no longer caught.

**Test.** The scripts in `tests/bugs/damaged-lines`, among them `torn-lines-hide-lost-clicks.py` and `few-short-lines-hide-clicks.py`.
`one-torn-weighted-line-hides-clicks.py` shows the loss under `--max-damaged`, and is expected to fail.
