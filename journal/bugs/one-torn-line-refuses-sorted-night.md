# One torn line refused a night that was sorted by weight

- **Found by:** A model acting as an independent tester.
- **How it showed:** In a million lines sorted by falling weight, the line `1,ad7,90210` counted 7,973 clicks, and `lost-clicks` refused the night.
- **Cause:** [The limit for such a line](short-line-after-words-hides-clicks.md) came from scaling up the sample, whose first place is the head of the file. It was five times too high.
- **Tried:** The richest eighth of the sampled places stood for no more than the next one did. That brought the limit in that file to 0.7 of the true one.
- **Why it was undone:** A night with its clicked rows first was then [published without half of its clicks](label-sorted-night-hides-short-lines.md). A refusal is loud, and `--accept lost-clicks` gets past it.
- **Not tried:** Each step could count its doubtful lines, so that the gate limits them by the true total. That would also have served a large sorted archive, which is sampled only at its head.
- **Fix:** [The estimate is gone](torn-lines-hide-lost-clicks.md). Where `--max-damaged` allows the line, it counts one click.
- **Test:** `tests/bugs/damaged-lines/one-torn-line-refuses-sorted-night.py` and `one-torn-line-refuses-sorted-archive.py`.
