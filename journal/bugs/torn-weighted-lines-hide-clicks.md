# Lines that are torn before their weight can hide most clicks (open)

**Found by** a model acting as an independent tester. Ten clicked lines had lost their weights, which had been 4,000 each. Under `--max-damaged 0.01` they counted as ten clicks, and the night was published.

**Why no check can tell.** The weight was in the part that is gone. The file has the same bytes if those lines had weighed 10, like the others, and that night is within what `--max-damaged` was asked to allow.
So only a refusal of every such line is safe, and that is [the default with weights](torn-lines-hide-lost-clicks.md). Counting them at the mean weight would not catch this night either.

**Test.** `tests/bugs/damaged-lines/torn-weighted-lines-hide-clicks.py`, which is expected to fail.
